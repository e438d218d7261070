# Round trips of half a second or more prevented a failover

**Found** by a model tester of 0.5.0, from reading, and reproduced in the Raft simulator. After the leader's crash, three voters served a read within
60 s in 17 of 20 seeds at a round trip of 500 ms, and in none at 1,000 ms. Neither the bug nor the fix was run on real processes.

| Cause | Fix |
|---|---|
| Election timeouts differ by less than a message takes, so each term split its vote | From its second split on, the candidate with the shorter log or higher id adds 1, 3, 7 and then 15 timeouts, until there is a leader |
| A new leader stepped down before the first reply could arrive | Its quorum timeout is at least twice the time that its last grant took |
| With slow disks, a pre-vote grant waited behind the voter's vote, and then deposed the leader of that vote | A voter grants no pre-vote until its vote is synced |

Only timers and pre-votes change, on which safety does not depend.

**Failed attempt.** The backoff alone helped up to 700 ms, and failed a seed of `majorityElectsLeaderDespiteSlowSyncs`, which led to the third cause.
With four of five voters at 1.5 s per sync, the median failover of 1,000 seeds fell from 21.7 to 10.8 s.

**Test.** `ElectionTest.majorityElectsLeaderDespiteRoundTripsAboveTheElectionTimeout`, with three and five voters and up to 2 s.

**Cost.** If the preceding candidate fails during a backoff, the other waits up to 9 s. A leader whose election was slow notices a lost quorum later.
