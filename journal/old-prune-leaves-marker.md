# A prune of 0.7.0 left a marker that counted as damage

**Found** by a tester (a model). After release 0.7.0 had pruned the newest backup, `verify` and `prune` reported that backup as damaged.

**Cause.** That release does not delete [completion markers](restore-falls-back-to-older-backup.md). A marker alone counted as pruned only if a later backup was complete.

**Fix.** It also counts as pruned if its backup has no data objects. A prune deletes those, whereas the loss of a start and a manifest leaves them.

**Cost.** One listing for each such marker, until the next prune deletes it. A backup that has uploaded nothing, and loses both its start and its manifest, now looks pruned; `restore` and `verify` still name it on standard error.

**Test.** `BackupPruneTest.markerThatAPruneOfRelease070LeavesIsNoBackup`.

## Still open: a backup of 0.7.0 loses its start or its manifest

It has no marker, and `restore` takes the backup before it. Without the manifest, its objects are byte for byte those of a `create` that was killed before its last write. Without the start, they are those of a `prune --backup` that was killed after its first delete.
So a refusal would also let those interruptions block a restore. Adding markers to old backups does not help: only the newest matters, and the first new backup replaces it in that role.
`BackupPruneTest.backupOfRelease070ThatLosesAnObjectIsDamage` is the expected failure.
