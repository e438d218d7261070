# A leader with a cut link demotes a healthy voter (open)

**Found** by a model tester of b719639a. A loses its link to C for over 5 s, and later dies. The groups that A led stop, although B and C never failed.

**Cause.** `VoterMonitor` judges absence by the leader's own link. After the demotion A is one of two required voters, and
[C cannot be promoted without it](returned-voter-cannot-restore-majority.md). The state lasts as long as the cut; `/readyz/cluster` reports it.

**Not tried.** The leader could hand over to B while the directory lists C as up. That needs to know whether B reaches C, or the two would
alternate and never demote; and the planner would have to stop returning the leadership to A.

**Test.** The expected failure `CutLinkDemotionTest.cellElectsAfterItsLeaderLosesOneLinkAndDies`.
