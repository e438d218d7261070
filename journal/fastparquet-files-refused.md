# `import` refused every file from fastparquet

**Found** by a model tester of the fix for [valid Parquet files](valid-parquet-refused.md). 0.5.0 read them.

**Cause.** fastparquet ends each page with 8 bytes of padding, which Hardwood refuses from 1.1.0.CR1 on.

**Fix.** The build uses 1.1.0.Beta3, the last version without that check. It also lacks the three defects of 1.0.1. No stable version reads both sets of files.

**Test.** `PythonFilesTest`: `fastparquet.parquet`.

**Cost.** A dependency on a beta version.
