# `recover` left out the end of a cell's log

**Found** by a model tester of 0.5.0.
The only survivor of a cell had restarted. `recover --accept-data-loss` lost the last upsert, which was in its log.

**Cause.** A replica stores its commit index with its next append, and a cell's entries after that index were ignored because they may change the tree.

**Fix.** `SurvivorReader` decodes those entries without applying them. Their insertions and removals were committed in an ID shard,
so they count whatever became of the entries. The points of an open handoff count too.

**Test.** `RepairStepTest`, whose coordinator loses power.

**Cost.** None.
