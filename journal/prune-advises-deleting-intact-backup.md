# `prune` advised deleting an intact backup

**Found** by a tester (a model). After one `ExpiredToken` for the newest manifest, `prune` said "delete them first, with --backup" and that backup's id.

**Cause.** `BackupInfo` kept only a failure's text, so a read error counted as damage.

**Fix.** It keeps the exception. For a read error, `prune`, `verify` and `restore` advise another attempt, and `prune` names deletion only for a permanent error. Sorting error codes into transient and permanent ones was rejected: a missing permission can be either.

**Cost.** None.

**Test.** `BackupPruneTest.readErrorIsNotReportedAsDamage`.
