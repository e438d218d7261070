# An election among slow voters can take ten syncs (open)

**Found** by a model tester. With syncs of 3 s on the four survivors of five voters, 12 of 40 simulated failovers took 9 to 17 syncs, one 5, and the others 3.
With one or two slow survivors of three, or three survivors of five, all took 2 or 3.

**Likely cause.** Candidates split the vote, and the next round first waits for twice the measured [latency](slow-sync-prevents-election.md) of a grant.
The early repetition of a split vote applies only to groups of three.

**Test,** expected to fail. `ElectionTest.fourSlowVotersElectWithinTwoRounds`. No fix was tried.
