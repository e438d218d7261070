# Full disks on a majority stopped the reads of a group after its next election

Found by a model tester. Two disks of three filled up under upserts. After a leader change every search failed, although all logs were writable.

**Cause.** A full disk allows no flush, so a write buffer stayed above its limit, and its replica dropped every append with entries. A new leader
could not commit the first entry of its term, which reads wait for. A stalled leader also gave up a term that was serving reads.

**Fix.** A replica with a full buffer accepts entries without a command. On a full disk an active voter also accepts those that precede them,
[within its reserve](full-disks-refuse-deletes.md). A leader does not transfer a group that stalled disks block, unless it is stopping.

**Rejected.** Accepting all entries on a full disk, with no limit at the leader, would spend the reserve on upserts.

**Tests.** `FullDiskTest.newLeaderServesReadsWhileAMajorityCannotFlush` and `leaderKeepsServingReadsIfNoSuccessorCouldCommit`;
`LogBackpressureTest.fullBufferAcceptsEntriesWithoutACommand`.

**Cost.** The inherited entries, about 16 MiB per cell at most, take reserve and heap. If they do not fit, or the majority needs a full replica
that lacks more than fits, reads still wait for free space. A transfer that starts before a hung disk is detected, which takes 5 s,
is not prevented.
