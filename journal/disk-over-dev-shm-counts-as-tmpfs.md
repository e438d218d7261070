# A disk that was mounted over /dev/shm counted as tmpfs

**Found by** a model tester, before the release of the [intact-disk rule](live-majority-waits.md). A volume held both the data directory
and a directory mounted at `/dev/shm`. After its restore the node counted as intact, and acknowledged writes were lost.

**Cause.** `Files.getFileStore` gives the type of the first mount at a mount point, here the hidden tmpfs.

**Fix.** `statfs` decides (`Linux.isTmpfs`), and the node logs a warning for any other file system.

**Test.** `CommitPositionFileTest.tmpfsThatAnotherMountHidesGivesNoBootId`, which is skipped without user namespaces.

**Cost.** With such a mount, each restart counts as a reboot.
