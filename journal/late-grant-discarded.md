# One slow disk cost an election several rounds

Found by a model tester. If the quorum needed two fast voters and one with syncs of 3 s, groups served nothing for 45 to 51 s.

**Cause.** A candidate discarded a grant that came after its timeout, and only extended the next timeout. Each fast voter had to learn the
latency separately, in two failed rounds.

**Fix.** The candidate keeps a copy of the timed-out ballot until its term ends or it hears of a leader, and late grants count in that copy.
Later pre-votes do not change the copy, so a recovering or erased voter still counts only in an election that began after its start or loss.
The result equals that of a longer timeout.

**Failed attempt.** Keeping the highest latency in `VoteLatency`, instead of the latest, changed no simulated failover time.

**Tests.** `ElectionTest.quorumWithOneSlowVoterElectsInOneRound`; `RaftNodeTest.lateGrant*` for the limits. The median of 100 simulated
failovers fell from 6.1 to 2.1 syncs.

**Cost.** None is known. Split votes still cost rounds: with four slow voters of five, the median stays at 7 syncs. A voter sends nothing while
it syncs its vote, so errors can name it as awaited for that time.
