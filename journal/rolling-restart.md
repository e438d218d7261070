# A write refused during a rolling restart

One of five runs of `ClusterIT.rollingRestartFailsNoRequest` refused a write, although a majority was up throughout.

The guesses were a node that reports ready too early, the 3.5 s for which a failed probe counts, and the rollback check.
None explains 2.5 s without an answer. 28 restarts under load did not reproduce the failure, so the cause below comes
from reading the code, and from the planner's log, which shows leadership transfers right after each restart.

A leader stopped taking requests as soon as a transfer began. If the group was idle and the target had just stopped, the
leader sent it only `TimeoutNow`, which has no response. The target thus never counted as silent, the transfer timed out
after 600 ms, and the reconfiguration started it again 20 ms later, for up to a minute. Probes found the leader ready 3% of
the time.

Now a transfer first asks its target for a response, and proposals stop only after that. A leader answers probes during a
transfer, and a node that is stopping ignores `TimeoutNow`. `ElectionTest.transferToUnreachableVoterNeverStopsProposals`
covers the first change. The last was later undone ([failover](failover.md)).
