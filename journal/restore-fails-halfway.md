# A restore changed the cluster, and then failed on a field

**Found** by a tester (a model). With a field that only the cluster declared, a restore filled one collection and then exited with 2, in a message that named none.

**Cause.** The first check compared only the backup's own fields.

**Fix.** It now also checks the limit on fields, and the backup's payloads against any further fields. A later failure names the collection and those that are restored, and never has exit code 2.

**Cost.** One more read of a collection whose destination has further fields.

**Test.** `BackupIT.checkFurtherFieldChangesNothing`.
