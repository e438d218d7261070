# A write 30 s into a cell's outage was admitted

**Found** by a model tester of 0.5.0: a cell waited for an absent voter while its other nodes were up. A write to it ended unknown, blocked
its id and applied later.

**Cause.** Raft traffic of any group from the voters' nodes counted as the cell's majority. And where the shard did refuse such a write, that
took up to 10 s; the client had by then timed out an attempt, and had to report the outcome as unknown.

**Fix.** Only [the cell's own answer](unknown-instead-of-refused.md) counts. After 3.3 s the shard hands a write that waits for a cell back to its
client, which sends it again, so every attempt has a reply.

**Test.** `LostCellWriteTest.writeToAWaitingCellOnResponsiveNodesIsRefused`.

**Cost.** An added component in `WriteReply`. The rows are sent again every 3.3 s instead of after 4 s.
