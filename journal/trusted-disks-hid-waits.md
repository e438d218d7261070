# The simulator and chaos trusted disks, which hid waits

**Found by** a model that compared the checks with their earlier versions. After a disk loss and any other restart, both tools trusted the
remaining disks, and the run passed. `ABSENT_VOTER` did so for groups that awaited a demoted voter.

| Check | Now |
|---|---|
| `coppice chaos` | Has no aid. A group that waits fails the run. |
| The simulator | Trusts disks only in the three cases of `KnownWait`, and reports such a seed as that expected failure. `KnownWaitTest` fails once a case no longer occurs. The injected faults, not the node, tell whether a machine has rebooted. |
| `DiskFaultIT` waited for a demotion before the restart | The old `killedNodeServesAgainWhileAnotherIsPaused` is back, beside the new case. |
| `ReadTest` restarted three members instead of two | The old case is back, with intact disks: `disabledLeasesCauseNoWaitAfterTwoOfThreeRestart`. |

**What the aid hid (open).** Confined to reboots, it failed 3 of 100 seeds of `RESTORED_DISKS`. Of two active voters, one loses its
replica, and the other restarts *without* a reboot before it has replaced the first. One of two is no majority, and an intact disk does not
count as a recovered half: a copy of it may have committed writes with the lost voter, which alone held the [fence](live-majority-waits.md).
No fix was tried. Chaos can meet this wait if the third voter is demoted, and then fails.
