# An unreadable object failed every later backup

**Found** by a tester (a model). With one archived chunk, manifest or start in the newest backup, `create` failed. That backup stayed the base, so the next run failed too.

**Cause.** Only wrong or missing bytes made a backup do without its base.

**Fix.** A [read error](archived-backup-blocks-restore.md) does too: the node uploads that ID shard anew, and the command skips a backup whose manifest it cannot read. Write errors still fail the upload, so a target that is down fails the backup. Catching those too would have repeated whole shards on a full disk.

**Cost.** A transient read error that the store's retries do not cover makes one backup larger.

**Test.** `BackupPruneTest.backupSurvivesAReadErrorInAnyEarlierObject`.
