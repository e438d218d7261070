# The check of row numbers compared only raw vectors

**Found** by a tester (a model). An import that met a point with another payload failed after it had stored 29,999 rows. An interrupted import into a cosine collection could neither resume nor run again, because every stored vector seemed to differ.

**Cause.** `RowIdChecker` compared the file's vector with the stored one. The ID shard compares payloads too, and stores unit vectors.

**Fix.** It gets whole points, 256 at a time, and compares them with the rows in their stored form.

**Cost.** The check also transfers the payloads.

**Test.** `RowIdImportIT.rowIndexesOverwriteOtherPointsOnlyOnRequest`.
