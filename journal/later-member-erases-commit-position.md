# A later member of a group erased the commit position of an earlier one

**Found** by a model tester, from reading. It was not run on real processes.

**Cause.** The [commit positions](two-old-disks-lose-writes.md) had one slot per group. After a node had run with an empty disk, or its replica had
been removed and added again, an old disk of the earlier member found no position. Two such disks could lose writes unnoticed.

**Fix.** Each member has its own slot (`CommitPositionFileTest.laterMemberOfAGroupKeepsThePositionOfAnEarlierOne`).

**Cost.** 128 bytes of tmpfs for each replica that the node has held since the boot.

**Refuted lead.** Containers with one `/dev/shm` and equal data paths share a file, but that hides no old disk. The sync position has the salt of one
log, and each address has its own file of commit positions (`sharedFileHidesNoOldDisk`). Their restarts can count as reboots.

**Leaked files.** `demo`, `chaos` and the tests' clusters now delete their files in `/dev/shm`. `cluster stop` keeps them, as it keeps the data.
A node cannot delete those of missing directories, because a restore also begins by removing the directory.
