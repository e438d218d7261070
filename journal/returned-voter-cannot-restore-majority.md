# A returned voter cannot restore a majority (open; `recover` now needs no flag)

**Found by** a model tester of 0.5.0, also as `live_majority_waits --fault promotion`. Of three voters, C is demoted, B dies, and C returns.
A and C run with intact disks and serve nothing. `recover` demanded `--accept-data-loss`, although A had every write.

**Cause.** The active voters are A and B, so C's promotion needs B.

**Why no fix exists.** The guarantees say that A and B serve while C is demoted, even if one of them is restored.

1. B is dead, and A and C commit a write, as a fix requires.
2. B is only cut off. A and C see the same, and commit the write. Then C stops, A is restored to before the write, and B reconnects.
3. B is cut off for as long, C never returns, and A reboots.

A and B see the same in runs 2 and 3. Run 3 must serve, so run 2 loses the write with one restored disk. A refused connection does not
separate runs 1 and 2, because a firewall also refuses. Without demotion, run 3 would wait instead, after every reboot while a node is down.
[The model](intact-disk.pml) with `RULE=DEMOTED_VOTES`, two initial voters and one restart finds a violation.

**Change.** If the present replicas that have recovered are half of the active voters, they meet every quorum, and so have every commit.
If that holds for all lost cells or all lost ID shards, `recover` reports no risk and needs no flag (`Survey.areAllCommitsPresent`). Waiting
groups of the other kind are then rebuilt too, instead of trusted.
A restarted A proves nothing, even if intact: a copy of it may have run with B, and C would not have the [fence](live-majority-waits.md).
Nor does a halted one, so the repetition of an interrupted run still needs the flag.

**Tests.** `LiveMajorityTest`: `recoveryFromARunningActiveVoterNeedsNoConsent`, `recoveryFromARestartedActiveVoterNeedsConsent`, and the
expected failure `servesAfterADemotedVoterReturnsInsteadOfAnActiveOne`. The scenario `LOST_ACTIVE_VOTER` runs it during handoffs: 53 of 300 seeds rebuilt both kinds without the flag, and lost nothing.

**Cost.** The rebuild evicts B, and the ID shards refuse writes for two minutes.
