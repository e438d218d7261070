# A rolled-back shard acknowledged insertions that its cell ignored

**Found** by a model tester of 0.5.0. All voters of an ID shard were restored to older disks, which is beyond the fault bound. New upserts
then got 200, and searches missed them.

**Cause.** The shard assigned versions again that a cell's watermark had as completed. The cell ignored those insertions, as it does for a
deposed leader, and reported success.

**Fix.** `CellWriteReply` lists the ignored insertions, and the leader does not acknowledge them. It reads through its quorum. If the intent
is still open then, the shard lacks a completion that was once committed, so it halts until `coppice recover` rebuilds it.

A rollback stays unnoticed until an insertion meets such a watermark. Writes that touch no cell with one, such as the delete of an id that
the old disks lack, do not reveal it.

A first version halted healthy shards in 2 of 400 simulations: a deposed leader's read ended after a snapshot had replaced its state, and it
checked the old state. The term must therefore outlast the read.

**Tests.** `ShardRollbackTest`; the scenario `DEPOSED_SHARD_LEADER` for false halts.

**Cost.** An added component in `CellWriteReply`.
