# A prune erased nothing in a bucket with versioning

**Found** by a tester (a model), with a mock and with MinIO. `prune` reported freed bytes, but every object was still readable as an old version.

**Cause.** `DeleteObject` without a version id only adds a delete marker.

**Options.** Deleting only the versions of this run's objects would miss those of an interrupted prune, of 0.7.0, and those that a retention period had protected.

**Fix.** Each prune ends by listing all versions, and deletes those of its own kinds of keys that no longer exist. It fails with the number of objects for which the server has refused that. A refusal of the listing itself counts only if some response has named a version, so a bucket without versioning needs no new permission.

**Cost.** Four more listings per prune. In a versioned bucket it needs two more permissions, and a pruned backup can no longer be undeleted. It was run against SeaweedFS with versioning, but not against AWS.

**Tests.** `S3StoreTest.pruneErasesTheVersionsOfItsDeletedObjectsOrFails` and `.onlyABucketWithVersionsNeedsThePermissionToListThem`.
