# A prune erased the old versions of backups that it had not deleted

**Found** by a tester (a model), with a mock. After an accidental deletion of all objects in a bucket with versioning, `prune --keep 7` erased all 5 versions of the only backup, and reported no deletion.

**Cause.** It erased the versions of every absent key. A delete marker does not show who has added it.

**Options.** Erasing only this run's objects would miss those of an interrupted prune and those that a retention period had protected. Reading a deleted start, to learn its cluster, would need a further permission.

**Fix.** A deleted backup whose manifest has a version must be named by `--backup`, or be older than `--keep` complete backups of one cluster. Otherwise the prune erases nothing and fails, since that backup may need objects of any earlier one.

Under Object Lock, the deleted uploads of one failed backup also made every prune fail for the retention period. Such a refusal now counts only once that backup may precede all kept ones of a cluster.

**Cost.** In a versioned bucket, a prune reads the manifests twice. A deleted backup's cluster is unknown, so another cluster's newer backups can expire it.

**Test.** `VersionErasureTest`.
