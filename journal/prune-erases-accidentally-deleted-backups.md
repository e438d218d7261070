# A prune erased the old versions of backups that it had not deleted

**Found** by a tester (a model), with a mock. After an accidental deletion of all objects in a bucket with versioning, `prune --keep 7` erased all 5 versions of the only backup, and reported no deletion.

**Cause.** It erased the versions of every absent key. A delete marker does not show who has added it.

**Options.** Erasing only this run's objects would miss those of an interrupted prune and those that a retention period had protected. Reading a deleted start, to learn its cluster, would need a further permission.

**Fix.** A deleted backup whose manifest has a version must be named by `--backup`, or be older than `--keep` complete backups of one cluster. Otherwise the prune erases nothing and fails, since that backup may need objects of any earlier one.

Under Object Lock, the deleted uploads of one failed backup also made every prune fail for the retention period. An exception for them was tried and removed (see below).

**Cost.** In a versioned bucket, a prune reads the manifests twice. A deleted backup's cluster is unknown, so another cluster's newer backups can expire it.

**Test.** `VersionErasureTest`.

## Three bugs in that fix

A tester (a model) found them with a mock. Each has a test in `VersionErasureTest`.

**A backup whose start remained was erased.** After the loss of its manifest and marker, it looked unfinished, so one newer backup expired it even with `--keep 7`, and its versions were erased. The eraser had trusted every id that the prune selected. It now trusts only those of `--backup`, and applies the `--keep` rule to all others.

**The data of a kept backup was erased** if another tool deleted it after the prune had marked it. The prune now lists the versions first, and begins again if they include a marked object or the backups have changed. The next attempt reports the damage and erases nothing. Skipping the marked keys instead would have reported success, and would not protect a backup that is newer than the marks. This costs one more listing when there are versions to erase.

**A prune succeeded although a locked upload had a deleted point.** The exception for failed backups compared sequence numbers, but `create` reuses the numbers of deleted backups, so a failed backup could seem newer than a later one. The exception is removed: every refusal fails the prune. So the locked uploads of a failed backup again fail each prune until their retention ends, which an expected failure records. Comparing the versions' `LastModified` times could allow the exception, and was not tried.
