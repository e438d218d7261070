# `drain` succeeded while a node that was down remained a voter

**Found** by a model tester, as a lead.

**Cause.** Such a node becomes `REPLACED` once each of its groups has three live voters. The status omitted it from then on, so the command
counted no replicas.

**Fix.** The status lists it as `DOWN` until its last group has removed it, unless it is evicted or another node has its address.

**Test.** `DrainTest.statusListsAStoppedNodeUntilItsLastGroupHasRemovedIt`.

**Cost.** Until then `drain` waits, `status` reports the node as down, and `purge` fails.
