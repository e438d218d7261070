# `import` of a Delta table stored deleted rows

**Found** by a tester (a model). A row that a later commit had deleted was stored, and an updated one got its old value.

**Cause.** `_delta_log` was skipped by its name, and the rest looked like a plain directory of Parquet files.

**Fix.** A directory or glob is refused if any directory above one of its files has the log of Delta Lake, Hudi, Iceberg or Spark's streaming sink. Reading those logs would be a new format each. Files that are listed by name are still read.

**Cost.** Such a table must be written as plain files first, even if it has one version.

**Test.** `UnchangedValuesTest.aTableWithALogIsRefused`.
