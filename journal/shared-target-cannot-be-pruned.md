# `prune` could not delete the objects of another user

**Found** by a tester (a model). With the nodes and the command as two users of one group, `prune` deleted a backup's start and then failed on its data, which kept an erased point.

**Cause.** New directories had the mode of the process's umask.

**Fix.** If the target's group has all permissions, new directories and files get that group and those permissions. A node that meets a directory before its mode is set fails that attempt, and repeats it.

**Cost.** Up to four system calls per object. Existing directories need `chmod -R g+w` once.

**Test.** `DirectoryStoreTest.groupThatMayWriteTheRootMayDeleteEveryObject`.
