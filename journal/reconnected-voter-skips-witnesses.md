# A voter that returned from a partition asked no witness

**Found** by a tester (a model). Of five nodes, one voter of a cell was cut off while 200 points were acknowledged. The two others rebooted on older disks, and reached the
[witnesses](cell-forgets-witnessed-commit.md) throughout. When the partition ended, the first voter led within 2 s. Searches missed all 200 points, and the status had no problem.

**Cause.** The inquiry omitted peers that were marked as unresponsive, which after a partition are all of them. And only a candidate with a quorum asked. The restored voters
had the shorter logs, so they were never such a candidate, and granted without asking.

**Fix.** The mark only orders the witnesses, for the limit of 64. A recovering voter without a leader asks them before it grants a pre-vote, and refuses a candidate that lacks
their commit. The first change alone would leave a candidate that stays cut off from the witnesses. Once the answers are in, the voter pings the others, and a candidate repeats its request.
The restored voters now know that they lack a commit, so their errors name them.

**Cost.** Not measured. A pre-vote that needs a recovering voter takes two more round trips. A silent witness delays it by a call's timeout at the voter, and again at the candidate.

**Test.** `CommitWitnessTest.votersOnOldDisksRefuseACandidateThatReachesNoWitness`.

**Open: a suspended leader.** A second tester (a model) paused the cell's leader and cut it off, acknowledged 200 points in the next term, and rebooted the two other voters on old disks. The leader resumed its old term without an election,
so nobody asked a witness, and searches missed those points. A fix needs a recovering voter to have the witnesses' answer before it acknowledges a recovery point, which changes the restart rule and needs its model. It is not built.
`CommitWitnessTest.suspendedLeaderDoesNotResumeItsTermBesideTwoOldDisks` is the expected failure.
