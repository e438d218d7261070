# Overlapping exports from two containers destroyed the backup

**Found** by a model tester of 0.5.0. The first export exited with 0; half of its backup was zeros, under a valid checksum.

**Cause.** The temporary file was named by the process id, which was 1 in both containers. The checksum was computed by reading it back.

**Fix.** An export locks `.NAME.lock`, and a second one is refused. Separate temporary files alone would let an older export replace
a newer one. Where locks do not reach other machines, temporary files still have random names and are created exclusively. The
elements are checksummed as they are written, and compared with the file before the commit.

**Test.** `PointWriterTest.overlappingExportIsRefused` and `changedTemporaryFileIsNotCommitted`.

**Cost.** An empty lock file stays beside the export. Overlapping exports to one file, which worked within one PID namespace, now exit with 2.
