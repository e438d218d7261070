# Deletes are refused after upserts have filled the disks of a majority (open)

Found by a model tester. After upserts had filled three disks, every delete got 503, although the reserves were not used up. No data is lost.

**Cause.** The writes in flight leave a write buffer above its limit, and a full disk allows no flush. `DiskMonitor` then reports the disk as
stalled, and `VoterMonitor.isBlockedByStalledDisks` refuses the writes of every group with a majority on such nodes.

**No fix was attempted,** for lack of time. From reading, it needs all of these:

- `DiskStallNotice` must tell a flush stall from a log stall, and `QuorumProbe` a delete from an upsert.
- `LogBackpressure` and `WriteAdmission` must let removals pass a full buffer, and `CellWriter` must send them apart from refused insertions.
- Followers must accept the insertions that already precede a removal in the log, without using up the reserve.

**Test.** `FullDiskTest.deleteSucceedsWhileAMajorityCannotFlush`, expected to fail.

**Workaround.** Free or add disk space.
