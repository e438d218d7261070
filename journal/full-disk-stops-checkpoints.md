# On a full disk the log was never truncated

Found by a model tester of 0.5.0. Deletes used up the reserve, and then all writes and `purge` failed, although nearly all of the log was obsolete.

**Cause.** A node wrote no checkpoint while its disk was full, so the old ones retained every log file.

**Fix.** On a full disk the log has no minimum length, and due checkpoints are written if twice their estimated size is free. The estimate is
the size of the last checkpoints, which replay now records, plus the buffered rows.

That still failed above about 30 MiB of checkpoints, and a full write buffer had no checkpoint at all. If they do not all fit, the node now
writes only those that retain the oldest log file, once 16 MiB of the log are obsolete. On a full disk its log files end at 8 MiB.

**Failed attempt.** Counting only the free space wrote no checkpoint where ext4 reports none, because freed blocks go to root. The
[reserve's spare files](reserve-is-unusable.md) now count too, for checkpoints of up to 8 MiB.

**Tests.** `SpaceReserveTest.checkpointsKeepTheLogWritableOnAFullDisk` and `checkpointsAreWrittenOnlyIfTheyFit`;
`FullDiskTest.logIsTruncatedAlthoughCheckpointsExceedHalfOfTheReserve` and `logIsTruncatedAlthoughAWriteBufferIsFull`.

**Cost.** More frequent checkpoints while the disk is full.

**Open.** A checkpoint needs space before it frees any. If the groups that retain the oldest file buffer more than is free, the reserve can
still run out: `logIsTruncatedAlthoughBufferedRowsExceedTheReserve` is expected to fail. Reads continue.
