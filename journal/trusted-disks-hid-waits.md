# The simulator and chaos trusted disks, which hid waits

**Found by** a model that compared the checks with their earlier versions. After a disk loss and any other restart, both tools trusted the
remaining disks, and the run passed. `ABSENT_VOTER` did so for groups that awaited a demoted voter.

| Check | Now |
|---|---|
| `coppice chaos` | Has no aid. A group that waits fails the run. |
| The simulator | Trusts disks only in the cases of `KnownWait`, and reports such a seed as that expected failure. `KnownWaitTest` fails once a case no longer occurs. The injected faults, not the node, tell whether a machine has rebooted. |
| `DiskFaultIT` waited for a demotion before the restart | The old `killedNodeServesAgainWhileAnotherIsPaused` is back, beside the new case. |
| `ReadTest` restarted three members instead of two | The old case is back, with intact disks: `disabledLeasesCauseNoWaitAfterTwoOfThreeRestart`. |

## What the aid hid (open)

Confined to reboots, it failed seeds in which one voter loses its replica and another restarts *without* a reboot. Both cases need
`recover`, and would fail a chaos run.

- **Two active voters** (3 of 100 seeds of `RESTORED_DISKS`). One of two is no majority, and an intact disk does not count as a recovered
  half: a copy of it may have committed writes with the lost voter, which alone held the [fence](live-majority-waits.md).
- **A new cell, before the restarted voter knew its first commit** (3 of 2,000 seeds). A voter is intact only from its first fence on, which that commit
  holds. Reads and writes succeeded after the faults, but those cells never recovered.

Of the seeds 9300000 to 9301999, 84 are expected failures: 70 with a reboot beside a lost voter, 7 with two active voters, 3 with a new cell,
and 4 with reboots beside a demoted voter.

## Rejected fixes

Both were tried in [the model](intact-disk.pml) only. The searches have `MAX_TERM=3`, and use hash compaction.

| Parameters | Rule | Million states | Result |
|---|---|---|---|
| `NODE_COUNT=2` | `INTACT_HALF` | 27 | No violation |
| `NODE_COUNT=2 MAX_LOST=2 MAX_ROLLED_BACK=1 MAX_RESTARTS=3` | `INTACT_HALF` | | Two leaders of one term |
| The same | Current | 8 | No violation |
| `IS_NEW_GROUP=1 MAX_ENTRIES=1 MAX_RESTARTS=2` | `FIRST_FENCES` | | Two leaders of one term |
| The same | Current | 16 | No violation |

**One intact voter of two counts as recovered** (`INTACT_HALF`). That is safe within the fault bound, but gives up the stop after an old and
an empty disk. Take two runs in which C is demoted and down, and B stops.

1. A is emptied, and B starts.
2. A copy of B starts on another machine, commits a write with A, and stops. A is emptied, and B starts.

All three nodes have the same disks and messages in both runs, so no rule based on those can serve in the first and stop in the second. `recover` sees no
more, and asks for `--accept-data-loss` (`LiveMajorityTest.recoveryWithoutFlagsRefusesOneIntactVoterOfTwo`).
If A's machine has kept its tmpfs, A's commit positions differ. Letting its successor report them was not tried: a position may be too low,
and would have to become an upper bound.

**The first entry fences the founders** (`FIRST_FENCES`). This fails with one old disk at a time. B creates its replica before any other voter
knows the group. A copy of B from before the group starts on another machine, passes a repeated [inquiry](restart-rule.md#new-groups), and
so starts as recovered, without a fence. It wins a term with A. The original then counts as intact, and wins the same term with C.
A safe rule would have to tell the two founding runs apart, by a run id in the inquiry, in tmpfs and in the votes. That was not built.
`recover` rebuilds the cell from the ID shards without flags (`KnownWaitTest.recoveryRebuildsAWaitingNewCellWithoutFlags`).
