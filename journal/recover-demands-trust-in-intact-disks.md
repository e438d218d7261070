# `recover` demanded `--trust-disks` for an intact majority

**Found by** a model, in the simulator. All three nodes stopped for a minute, and two started again without a reboot. They waited for the
third, and `recover --yes` refused to go on without `--trust-disks`.

**Cause.** The plan did not distinguish a group without a quorum from one that waits only to [rule out its eviction](evicted-nodes-acknowledge-lost-writes.md).

**Fix.** A replica reports which wait it is in. For the second kind, `recover` sends `SkipDemotedVoterCheck`, unless a node of 0.5.0 has a
replica of the group. It trusts no disk and evicts no node, so Raft's quorum rule still decides.

**Rejected.** A rebuild: it takes 30 s, evicts the absent node, and makes the ID shards refuse writes for two minutes.

**Tests.** `LiveMajorityTest`: `recoveryResumesAnIntactMajorityWithoutTrustInItsDisks`, `recoveryWithoutFlagsRefusesAMajorityWithARestoredDisk` and
`evictedMajorityKeepsItsDataAfterASecondRecovery`.

**Cost.** If `recover` has already evicted the two from the absent node, a second `recover` on them now needs no flag either. No present disk shows
that, and the flag only asserted that none was restored. The plan warns of it. The two then serve old points until that node returns, and keep
their writes as [diverged data](recover-during-partition.md). A [later fix](recover-resumes-evicted-nodes.md) therefore requires `--accept-data-loss`.
