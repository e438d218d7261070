# `recover` undid a write that a read had returned

**Found by** a model that reviewed the checks, in the simulator: `LOST_CELL` seed 415 and `HALTED_GROUP` seed 20. A write with an unknown
outcome was committed on present replicas of its ID shard, and a read had returned it. After `recover` the id had its old vector.

**Cause.** A shard was rebuilt from the cells alone, without its open intents. With `--accept-data-loss`, `RowSelection` also dropped a
committed move whose old row an available cell still had.

**Fix.** Before it rebuilds anything, `IntentReplay` applies the committed open intents of each lost shard's survivors to the live
cells. Their watermarks refuse an intent that was completed and overwritten.

It first read only the latest survivor. A model reviewer noticed that a damaged row there prevented the replay, and the test for that showed
that one of several equal logs may be the only one to know of a commit. It now reads all survivors, and no stored row of theirs. `RowSelection` keeps a committed move into a lost cell.

That left writes of whose commit no present replica knows. A read therefore waits until a cell has each open intent that it reflects
(`IntentBarrier`). A follower asks the leader, because a completion is logged up to 500 ms after the acknowledgment. A get fails if the cell
is unavailable, or after 3 s. An export went on in those cases, until a [later fix](export-returns-unfinished-write.md).

**Rejected.** Returning the old value: no replica knows whether an earlier leader has acknowledged the write, or a search has returned it.

**What remains.** A write that no read has returned is still undone if the
shard is rebuilt before the cell has it, and no present replica knows of its commit, or a node runs 0.5.0. Intents from before an earlier rebuild are ignored, because no watermark need cover
them; so are those of a shard that 0.5.0 has rebuilt, or that has had 1,000 membership changes.

**Tests.** `RepairIntentTest` and `RowSelectionTest.committedMoveIsKeptAlthoughAnAvailableCellHasItsOldRow`.

**Cost.** One call per survivor of a lost shard, and one cell write per open intent. A get waits for a concurrent write of its id, and needs a second
hop on a follower for up to 500 ms after one. It fails while that write's cell is lost, also if the write was acknowledged just before
the shard's leader failed too. The export of a shard starts up to 3 s later.
