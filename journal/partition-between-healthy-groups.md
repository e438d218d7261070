# A request that needs both sides of a partition fails (open)

**Found by** a model tester of 0.5.0. Five nodes were split 3|2, and the smaller side held a cell's majority. Writes to that cell and searches
of all cells failed on both sides. The errors advised `coppice recover`, which would have created a second history.

**Why it stays.** An HTTP request arrives at one node, and no path leads from it to the other side. It cannot write there, or read the
points there. Only the Java client, or a program that calls both sides, has such a path.

- A write must pass from the [ID shard](lost-id-shard.md) to the cell. A client that carried it would send commands that only nodes may
  send, and its token would no longer limit what it can do to a cell.
- Merging a partial result from each side is not exact. If the partition heals between the two searches, a point can move from the cell
  that is read second to the one that was read first, and be in neither result. One coordinator detects that from the cells' departures.
  A client could do so only by coordinating the scans itself, which was not attempted.

**What changed.** Every such error says that the nodes may only be unreachable, and advises `recover` only for permanently lost nodes.

**Test.** `HealthyCellTest.writeCrossesAPartitionBetweenItsShardAndItsCell` checks the error, and expects the write to fail.
