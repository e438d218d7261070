# `import` refused valid PyArrow files

**Found** by a model tester of 0.5.0: files with an empty row group, with a nested field named `id`, or of certain small sizes.

**Cause.** Three defects of Hardwood 1.0.1.

**Fix.** Hardwood 1.1.0 has none of them; the build uses [its last beta](fastparquet-files-refused.md). 300 random PyArrow files then read exactly. Skipping empty row groups by row ranges was
tried first, and failed on a leading one.

**Test.** `PythonFilesTest`: `empty-batches.parquet`, `nested-id.parquet` and `small.parquet`.

A column chunk of over 2 GiB [was fixed later](parquet-large-column-chunk.md).

**Cost.** None.
