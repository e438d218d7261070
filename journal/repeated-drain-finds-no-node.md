# A repeated `drain` of a stopped node failed with "no node has address"

**Found** by a model tester in the code, and shown in the simulator.

**Cause.** The directory replaces such a node before its groups have removed it. The status [still lists it](drain-ends-before-voter-removal.md),
but a drain request did not find it.

**Fix.** The request succeeds while a group has the node, so the command waits as the first one did.

**Test.** `DrainTest.drainOfAStoppedNodeCanBeRepeatedUntilItsLastGroupHasRemovedIt`.

**Cost.** None. `purge` still reports the node as down until its drain has ended.
