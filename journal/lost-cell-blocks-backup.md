# A backup failed beside a cell that was lost during a write

**Found** by a tester (a model). `backup create` failed with `OVERLOADED` after 160 s, although every ID shard had its majority.

**Cause.** A backup took the snapshot of an export, which waits until the cells have applied its open intents. An export needs that, so that a later search misses no row that it has returned. A backup promises only the writes that were acknowledged before it began.

**Options.** Storing the intents in the backup would change its format for nothing: the shard's rows already reflect them.

**Fix.** A backup's snapshot does not wait. An open intent is committed, and will be applied whatever fails.

**Cost.** A backup can have a write whose caller got an unknown outcome, before searches show it.

**Test.** `BackupTest.backupSucceedsBesideAnUnfinishedWriteToALostCell`, formerly an expected failure.
