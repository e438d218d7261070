# `import` ignored the ids of some HDF5 and Parquet files

**Found** by a model tester of 0.5.0. The rows were stored under their row indexes, with exit code 0.

**Cause.** If `train` was a link, the ids were sought beside its target. Decimal columns, and a pandas index that is stored as a
column, did not count as possible ids.

**Fix.** HDF5 ids come from the group of the requested name. Possible ids beside a link's target or in an enclosing group need
`--id-column`, which now takes a path, or `--row-ids`. So do fixed-length Parquet columns and any pandas index column.

**Test.** `PythonFilesTest`: `soft-link.h5`, `linked-labels.h5`, `decimal.parquet` and `float-index.parquet`.

**Cost.** Those files need an option.
