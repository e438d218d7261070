# A memory snapshot restores the sync position together with the disk

**Found** by the author of the [intact-disk rule](live-majority-waits.md). A machine that resumes a snapshot in which its node was stopped has
the same boot id, tmpfs and disk as then. The node counts as intact, and with a lagging voter loses writes for which 0.5.0 waited.

**Partial fix.** The file also stores the wall clock minus the boot clock, as of the process's start. Time synchronization slews both
clocks alike, and a suspend advances both, but a correction after a resume can step the wall clock alone. A difference of over 1 s voids the
intact indexes (`CommitPositionFileTest.stepOfTheWallClockVoidsTheIntactIndex`).
Neither the bug nor the fix was run on a resumed virtual machine, and the guarantees still exclude memory snapshots.

**Cost.** After any other step of the clock, the next restart counts as a reboot.

**What remains.** The node starts before the correction, or the hypervisor advances both clocks. Its machine then has the same state as
one whose node was stopped all along, and which must serve (`LiveMajorityTest.resumedMemorySnapshotLosesNoWrite`, expected to fail).
The remedy is a reboot before the node starts.
