# Full disks on a majority stopped the reads of a group after its next election

Found by a model tester. Two disks of three filled up under upserts. After a leader change every search failed, although all logs were writable.

**Cause.** A full disk allows no flush, so a write buffer stayed above its limit, and its replica dropped every append with entries. A new leader
could not commit the first entry of its term, which reads wait for. A stalled leader also gave up a term that was serving reads.

**Fix.** A replica with a full buffer accepts entries without a command. On a full disk it also accepts the uncommitted entries of earlier terms,
which precede the leader's first, while over 16 MiB of its reserve remain. A leader does not transfer a group that stalled disks block, unless it is stopping.

**Rejected.** Accepting all entries on a full disk would spend the reserve on upserts.

**Tests.** `FullDiskTest.newLeaderServesReadsWhileAMajorityCannotFlush` and `leaderKeepsServingReadsIfNoSuccessorCouldCommit`;
`LogBackpressureTest.fullBufferAdmitsOnlyTheEntriesThatStartATerm`.

**Cost.** The inherited entries, about 16 MiB per cell at most, take reserve and heap. If they do not fit, or the majority needs a full replica
that lacks committed writes, reads still wait for free space. A transfer that starts before the stalls are detected, which takes 5 s,
is not prevented.
