# After a restore, an application's request to create its collection got 409

**Found** by a tester (a model).

**Cause.** A creation must list all initial fields, and a restore made every declared field an initial one.

**Options.** Storing the initial fields in the manifest would help no existing backup, and 0.7.0 could not read it.

**Fix.** A restore creates the collection with only its partition key, and then declares the other fields.

**Cost.** One change of the catalog per field. A creation that omits a formerly initial field now succeeds on the restored collection.

**Test.** `BackupIT.restoreIntoAClusterOfAnotherSizeResumesAndChangesNoPoint`.
