# The simulator and chaos trusted disks, which hid waits

**Found by** a model that compared the checks with their earlier versions. After a disk loss and any other restart, both tools trusted the
remaining disks, and the run passed. `ABSENT_VOTER` did so for groups that awaited a demoted voter.

| Check | Now |
|---|---|
| `coppice chaos` | Has no aid. A group that waits fails the run. |
| The simulator | Trusts disks only in the four cases of `KnownWait`, and reports such a seed as that expected failure. `KnownWaitTest` fails once a case no longer occurs. The injected faults, not the node, tell whether a machine has rebooted. |
| `DiskFaultIT` waited for a demotion before the restart | The old `killedNodeServesAgainWhileAnotherIsPaused` is back, beside the new case. |
| `ReadTest` restarted three members instead of two | The old case is back, with intact disks: `disabledLeasesCauseNoWaitAfterTwoOfThreeRestart`. |

## What the aid hid (open)

Confined to reboots, it failed seeds in which one voter loses its replica and another restarts *without* a reboot. Both cases need
`recover --trust-disks`, and would fail a chaos run. No fix was tried.

- **Two active voters** (3 of 100 seeds of `RESTORED_DISKS`). One of two is no majority, and an intact disk does not count as a recovered
  half: a copy of it may have committed writes with the lost voter, which alone held the [fence](live-majority-waits.md).
- **A new cell, before the restarted voter knew its first commit** (3 of 2,000 seeds). A voter is intact only from its first fence on, which that commit
  holds. Reads and writes succeeded after the faults, but those cells never recovered. Fences in the first configuration
  might fix it.

Of the seeds 9300000 to 9301999, 84 are expected failures: 70 with a reboot beside a lost voter, 7 with two active voters, 3 with a new cell,
and 4 with reboots beside a demoted voter.
