# A write just after a cell's outage began was admitted

**Found** by a model tester of 0.5.0: 50 ms after two of a cell's three voters were paused, a write ended unknown, and applied later.

**Cause.** An answer of the cell, or Raft traffic of its nodes, counted as a majority for 400 ms. The shard then committed an intent, which
cannot be aborted.

**Fix.** A write needs the answer to a probe or cell write that was sent after it arrived. The shards of a node share their probes. The outcome
is now unknown only if the majority or a reply is lost while the write is under way.

**Tests.** `LostCellWriteTest.writeJustAfterTheLossIsRefused`, `CellMonitorTest`.

**Cost.** Most writes wait for two more round trips, without a disk write: to each cell's leader, and from there to its voters.
