# Round trips of half a second or more can prevent a failover

**Found** by a model tester of 0.5.0, from reading, and reproduced in the Raft simulator. **Open;** no fix was tried, and it was not run on real processes.

The leader of three voters crashes, and the others have 60 s to serve a read:

| Round trip, ms | 100 to 400 | 500 | 550 | 700 | 1,000 |
|---|---|---|---|---|---|
| Successes in 20 seeds | 20 | 17 | 17 | 9 | 0 |

In the failed runs that were inspected, both voters passed through 37 to 75 terms without a leader.

**Likely cause.** Election timeouts differ by at most 200 ms, less than a message takes, so both vote for themselves in each term. `VoteLatency`
[extends the timeout](slow-sync-prevents-election.md) only after a grant.

**Test.** `ElectionTest.majorityElectsLeaderDespiteRoundTripsAboveTheElectionTimeout` is expected to fail.
