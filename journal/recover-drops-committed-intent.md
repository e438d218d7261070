# `recover` undid a write that a read had returned

**Found by** a model that reviewed the checks, in the simulator: `LOST_CELL` seed 415 and `HALTED_GROUP` seed 20. A write with an unknown
outcome was committed on present replicas of its ID shard, and a read had returned it. After `recover` the id had its old vector.

**Cause.** A shard was rebuilt from the cells alone, without its open intents. With `--accept-data-loss`, `RowSelection` also dropped a
committed move whose old row an available cell still had.

**Fix.** Before it rebuilds anything, `IntentReplay` applies the committed open intents of each lost shard's latest survivor to the live
cells. Their watermarks refuse an intent that was completed and overwritten. `RowSelection` keeps a committed move into a lost cell.

**What remains.** An unacknowledged write that only a get has returned is still undone if no present replica knows of its commit, if the
latest survivor is damaged, or while a node runs 0.5.0. Intents from before an earlier rebuild are ignored, because no watermark need cover
them; so are those of a shard that 0.5.0 has rebuilt, or that has had 1,000 membership changes. A get that waited for the
intent's completion would close the rest, but would depend on the cells; that was not tried.

**Tests.** `RecoveryIntentTest`, whose `writeThatNoSurvivorHasIsKept` is an expected failure, and `RowSelectionTest.committedMoveIsKeptAlthoughAnAvailableCellHasItsOldRow`.

**Cost.** One call per lost shard, and one cell write per open intent.
