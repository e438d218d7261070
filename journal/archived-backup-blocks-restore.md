# An archived backup blocked `list`, `restore` and its own deletion

**Found** by a tester (a model). When all objects of an old backup answered 403 `InvalidObjectState`, `list`, `verify`, `restore` and `prune` failed, although a newer full backup was intact.

**Cause.** Only the manifest's read error was caught, and not the start's. The checks for the existence of a start or a marker also read the object.

**Fix.** `Repository` turns every failed read into an `UnreadableObjectException`, which `BackupInfo` records for that backup alone. Existence is decided by a listing. Taking a read error for existence instead would have let a backup build on a pruned base.

**Cost.** A backup makes up to four more listings of `backups/` in place of small reads. `prune --keep` still refuses while a backup's start is unreadable, because its cluster is unknown; `prune --backup` deletes it.

**Test.** `BackupPruneTest.archivedBackupBlocksNoOtherAndCanBeDeleted`.
