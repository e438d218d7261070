# Open: a returning node copies a cell in an endless loop under steady writes

- **Found by:** a model tester of [smaller memory limits](memory-limits-exceed-heap.md), which were reverted.
- **Symptom:** three nodes with 2 GiB heaps hold one cell of 100,000 x 768 and take 1,500 overwrites/s. One is killed for 15 s and returns over a link of
  200 Mbit/s. It installs one snapshot after another, and is not promoted within 120 s (one run with today's limits). The cell has two active voters for
  as long as the writes last. No data is lost.
- **Cause:** after a snapshot, a member needs the entries that were written during the fetch. The leader keeps at most `RaftOptions.maxSnapshotRetainedBytes`
  of them, 64 MiB whatever the heap. `MemoryUsage.trimLogs` also cuts all of a node's logs to `writeMemoryBytes` together, even one that a running fetch needs.
  If the writes during one fetch exceed either limit, the next snapshot follows. Nothing slows the writes, so the loop never converges.
- **Remedy:** pause or slow the writes until the node is ready. A larger heap helps only up to those 64 MiB per cell.
- **Test:** `SnapshotCatchUpTest.memberCatchesUpAlthoughTheWritesDuringAFetchExceedTheRetainedLog`, expected to fail. It scales the first limit down; no test
  covers the loop through `trimLogs`.
- **No fix was attempted.** A larger limit only moves the threshold, and the limits already exceed the heap. A fix must read the entries from disk,
  or throttle the group's writes after a second snapshot.
