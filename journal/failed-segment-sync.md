# A failed sync of a segment did not stop the node

Found by a model tester of 0.5.0. With `EIO` from each sync of a segment, the node retried forever, kept its leaderships, and refused all
writes once its buffer was full.

**Cause.** Flushes, compactions and snapshot downloads treated every I/O error like a full disk.

**Fix.** A failed sync of a segment or of its directory is no longer an `UncheckedIOException`, so it stops the node, like one of the log.

**Test.** `DiskSegmentStorageTest.onlyAFailedSyncIsNotRetriable`.

**Cost.** A file system that reports a lack of space only at the sync, as NFS can, now stops the node.
