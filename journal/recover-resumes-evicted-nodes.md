# `recover --yes` let evicted nodes start a second history

**Found** by a model tester; an earlier fix had [kept it](old-recover-resumes-without-warning.md) as a limit.

**Symptom.** `recover` on C evicted A and B, and C stopped. A and B started and waited for C. `recover --yes` on them printed a warning and
resumed them. They served old points, and their new writes were set aside when C returned. After reboots, `--trust-disks` did the same.

**Cause.** The wait exists because no node has a [membership lease](evicted-nodes-acknowledge-lost-writes.md), so that an eviction cannot be
ruled out. `recover` ended it without consent to that loss.

**Fix.** The plan has `mayBeEvicted` if it resumes a group, or if it releases or rebuilds one while a node is absent and no present node has a
lease. It then fails before any change unless `--accept-data-loss` is passed. The flag changes no step, so a way without loss is still taken.
A survivor that has kept running has its lease, and needs no flag for this.

**Rejected.** Setting `isDataAtRisk`: that reports lost groups, and would have made the simulator permit losses in these runs.

**Test.** `LiveMajorityTest.recoveryRefusesAnEvictedMajorityUnlessDataLossIsAccepted`. The tests of `LiveMajorityTest`, `DemotedVoterTest` and
`RepeatedTermTest` that recover after a long stop now pass the flag.

**Cost.** Nodes that nobody has evicted need the flag too, because they have the same disks and messages. The report has an added component.

**What remains.** Evicted nodes that kept running keep their lease; see [a recovery during a partition](recover-during-partition.md).
