# A second `recover` preferred a replica from before the first

**Found** by a model tester of 0.5.0.
A node started on a copy from before a rebuild. The next `recover` undid all writes since the copy, although a current replica was present.

**Cause.** Applied indexes were compared across Raft groups, and a rebuilt group's log starts again.

**Fix.** Survivors are ranked by term first, which every rebuild raises. A rebuilt shard's versions start at its placement version times
2^40, so an older replica never takes a later row for one that it has removed.

**Test.** `RepairSourceTest.replicaFromBeforeARebuildDoesNotOverrideALaterOne`.

**Cost.** None.
