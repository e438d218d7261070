# One slow voter kept a restarted group from electing a leader

**Found by** [a run on 1,000 nodes](faults-on-1000-nodes.md). After a power loss, groups with a voter on a starved machine were unavailable for up to 3 minutes, although all their voters were up.
The logs record no elections, so the first cause comes from the Raft simulator, which shows the same symptom.

| Cause | Fix |
|---|---|
| After reboots an election needs every voter. The fast ones timed out before the slow one's vote arrived, and started the next term with its pre-vote grants of earlier rounds. Its votes were then of an old term, so nobody measured them. | From the third term that another member begins without a leader, each doubles the timeouts, up to 16 times |
| The slow node served no queries, so the planner gave it caches, whose copies took its CPU time | A node gets no cache while one of its groups has no leader, although all its voters are live |

A term starts only with a quorum of pre-votes. So unlike a backoff per failed round, which was [rejected earlier](slow-sync-prevents-election.md), this one does not grow during a partition.

Seconds until three rebooted voters serve, in 20 seeds of at most 120 s:

| Round trip to one voter | Before: the worst; seeds without a leader | After |
|---|---|---|
| 0.5 s | 86; 0 | 6; 0 |
| 1 s | 120; 4 | 14; 0 |
| 2 s | 120; 7 | 45; 0 |
| 4 s | 120; 7 | 63; 0 |

With five voters and delays that vary between 0 and 8 s, two seeds still had no leader after 120 s, against three before.

**Failed attempts.** Waiting several timeouts after each own vote slowed the candidate as much as the others, and 3 of 20 seeds had no leader at 2 s. The doubling does not replace the [backoff after split votes](long-round-trip-prevents-failover.md). Without that, 3 to 20 of 20 failovers at round trips of 0.5 to 2 s did not end.

**Cost.** If the winner of a long election fails before it has reached the others, they wait up to 10 s.

**Tests.** `SlowVoterTest`, `BusyClusterTest.nodesOfALeaderlessGroupGetNoCache`.

Beyond its 1,000 seeds, `RaftSimulationTest` timed out waiting for quiescence in two of 8,000 runs, and at least once before this change. In those two, no member had a deadline or sent a message:
the test's scheduler still held an obsolete timer from a clock at 5% speed.
