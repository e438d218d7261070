# A split vote delayed a failover beyond 1 s

Found by `FailoverTest`, on one of its own seeds after an unrelated change, and in 2 of 360 cases before it. After a leader's pause, reads took up
to 1,070 ms; the limit is 1,000.

**Cause.** The timers of both remaining voters ended within 3 ms. Each voted for itself, and both then waited a whole election timeout.

**Fix.** In a group of up to three voters, a candidate that receives a vote request of its own term knows of the split. The one with the longer log, or else the lower member id,
starts its next pre-vote after a quarter of the timeout. Only a timer changes. Doing so among five voters failed
`majorityElectsLeaderDespiteSlowSyncs`, so those keep the full timeout.

**Test.** `ElectionTest.splitVoteIsRepeatedBeforeAnElectionTimeout`.

**Cost.** If a third voter needs longer than that for its vote, the election can take one more term.
