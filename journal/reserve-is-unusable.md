# The reserve for a full disk was unusable

Found by a model tester of 0.5.0. An unprivileged node on default ext4 could not start after root had filled the disk; nor could one on ext3.

**Cause.** The node deleted its reserve to get space, but ext4 gives freed blocks to root's 5% first. Where `fallocate` is unsupported, the
reserve had no blocks, and the error was ignored.

**Fix.** The reserve is eight files. After a failed write the node deletes one. If that makes space available, it deletes the others, as before.
If not, the log truncates the failed batch and continues in one of them, renamed, whose blocks it keeps. Without `fallocate` the files are filled
with zeros.

**Tests.** `SpaceReserveTest.nodeWritesAndRestartsIfFreedSpaceIsUnusable`; `WriteAheadLogTest.survivesACrashWhileItMovesToSpareFiles`.
Only the tester's script covers a file system without `fallocate`.

**Cost.** While freed blocks are unusable, the reserve is seven files of 8 MiB: each start takes one, and a larger record waits for free space.
Without `fallocate`, a start writes 64 MiB.
