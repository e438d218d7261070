# Evicted nodes that started first acknowledged writes

**Found** by the simulator (seed 1064385 at 6219308), and shown on real processes by a model tester of 0.5.0.

**Symptom.** Of three nodes, C was demoted, and A and B died. `recover` on C evicted them. All three restarted, the evicted
ones first. Those served old points, and acknowledged a write that was lost when C started. With [intact disks](live-majority-waits.md) that needed no demotion.

**Cause.** A and B were a quorum of each group, and their eviction check ended with its timeouts.

**Fix.** A recovery leaves no trace on the evicted machines, but it takes time.

1. A node stores a *membership lease* of 20 s beside its sync position, on the machine's boot clock. It renews the lease from 3 s after its start. A run has the
   lease if it starts before the expiry with an intact disk, or once it has recovered (`MembershipLease`).
2. A rebuild first probes the absent nodes for 27 s without a gap, and then plans again (`AbsenceMonitor`). That covers the lease, 5% of clock drift, and 3 s
   at either end in which the probes may miss a running node.
3. If all voters of a quorum have restarted, the candidate needs the lease, or the map of any node that has one, or the maps of all absent and demoted
   voters (`DemotedVoterCheck`). [No other node](evicted-voter-answered-for-absent-one.md) answers for a voter, but [`recover`](recover-demands-trust-in-intact-disks.md) ends the wait.

The Raft models have no eviction and no time, so this rule is tested, but not model-checked.

**Failed attempt.** The first fix always waited for the demoted voters, and for no other. It missed the intact case, and stopped the cluster after a quick restart of two nodes.

**Rejected.** Waiting for a majority of the nodes: the evicted ones are a majority. Waiting for all nodes: one dead node would stop every
cell after a power loss.

**Tests.** `DemotedVoterTest`, `KnownIssuesTest.bothActiveVotersRestartWhileTheThirdIsDemoted`, and in `LiveMajorityTest`
`evictedMajorityServesNothingWhileTheRecoveredNodeIsDown` and the tests that name a lease.

**Cost.** A rebuild with absent nodes takes about 30 s longer. If *every* running node has rebooted or was stopped for over 20 s, a group waits for its
absent voter; 0.5.0 served if that was demoted. No rule avoids that: A and B then have the same disks, clocks and messages whether or not C has
run `recover`, which must work without them (`servesAfterAllStopForAMinuteAndTwoRestart`, expected to fail). A longer lease delays every rebuild as much.

**Limit.** Evicted nodes that kept running, or that are all voters of a group and reach no remaining node, are the case of
[a recovery during a partition](recover-during-partition.md).
