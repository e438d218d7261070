# A hung disk stopped all writes to the groups that its node led

Found by a model tester of 0.5.0. With the leader's file system frozen, every upsert to its cell failed once its write buffer was full, while
`/readyz` and `status` reported nothing.

**Cause.** The followers committed without the leader's sync, so it stayed leader. Only a write that had *failed* made it transfer its groups.

**Fix.** `DiskMonitor` calls a disk stalled if a record has not become durable in 5 s, or a write buffer has been full for 5 s without any flush.
That covers hung, failing, full and slow disks alike. The node then transfers its leaderships, takes none, serves no reads as a follower, fails
`/readyz`, appears under `NODES_DOWN`, and [is demoted](full-disk-voter.md).

**Rejected.** Ignoring Raft messages would make the node look dead with less code, but if all disks were full or slow, reads would stop too.

**Tests.** `DiskMonitorTest`; `StalledDiskTest`.

**Cost.** A node whose syncs lag by 5 s is not ready, even if all nodes lag. `NodeHealth` has a new component.
