# Writes to a healthy cell fail while the id's shard is lost (open)

**Found by** a model tester of 0.5.0: three of seven nodes were killed, and a new point for a healthy cell was refused.

**Why it stays.** A write names an id and a vector, and only the id's shard knows which cell has the id's old vector, and which writes of
the id are still under way. Suppose that a cell acknowledged a write of id x alone.

- Another cell may hold x. A search near the old vector does not visit the new cell, and would return the replaced point.
- Asking every cell does not help. The shard may have committed a write of x that no cell has received. A majority that is only cut off
  can also go on acknowledging writes of x. The cells can distinguish neither case from one in which x is new.
- An order between those writes and the cell's needs a version from the shard's log, or a fence that a majority of the shard accepts.

Any placement has such a group: two writes of one id, to different cells, must meet in some quorum. The shard therefore has five voters,
in distinct zones where possible, while a cell has three.

**What changed.** The error said "Start X, or run `coppice recover`". It now says that the nodes may only be unreachable, and advises
`recover` only for nodes that are permanently lost. So do `status` and the error of a group that waits after a restart.

**Test.** `HealthyCellTest.writeNeedsNoMajorityOfItsShard` checks the error, and expects the write to fail.
