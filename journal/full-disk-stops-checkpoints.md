# On a full disk the log was never truncated

Found by a model tester of 0.5.0. Deletes used up the reserve, and then all writes and `purge` failed, although nearly all of the log was obsolete.

**Cause.** A node wrote no checkpoint while its disk was full, so the old ones retained every log file.

**Fix.** On a full disk the log has no minimum length, and due checkpoints are written if twice their estimated size is free. The estimate is
the size of the last checkpoints, which replay now records, plus the buffered rows.

**Failed attempt.** Counting only the free space wrote no checkpoint where ext4 reports none, because freed blocks go to root. The
[reserve's spare files](reserve-is-unusable.md) now count too, for checkpoints of up to 8 MiB.

**Tests.** `SpaceReserveTest.checkpointsKeepTheLogWritableOnAFullDisk` and `checkpointsAreWrittenOnlyIfTheyFit`.

**Cost.** More frequent checkpoints while the disk is full. With over about 30 MiB of checkpoints and buffered rows, the reserve alone is too small
for them, and it can still run out.
