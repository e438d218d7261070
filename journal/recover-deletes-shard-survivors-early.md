# `recover` deleted an ID shard's survivors before their replacement was full

**Found** by a model tester of 0.5.0, as a part of [the repeated recovery](repeated-recover-copies-half-filled-shards.md), and by the simulator.
If the cells were lost during the refill, the points were gone, although the present nodes had held them when the command began.

**Cause.** A shard's group id follows from its index, so the new group's replica displaced the halted one.

**Fix.** The node first copies the halted replica (`RetainedReplicas`), and stores the copy as a checkpoint under another subject id.
It removes the copy once no recovery is running.

**Test.** `RepairSourceTest.replacedShardReplicaIsKeptUntilTheRecoveryHasFinished`.

**Cost.** The old and the new shard both take disk space until then. It needs feature level 3; a cluster with an earlier node keeps no copy.
