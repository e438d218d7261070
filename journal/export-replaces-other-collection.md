# `export` replaced the export of another collection

**Found** by a tester (a model). `export tiles.jsonl --collection empty` emptied the backup of `tiles`, with exit code 0. A forgotten `--seeds` or an added `--filter` did the same.

**Cause.** The check asked only whether the file was some export.

**Fix.** A `.npy` or `.jsonl` export records its cluster, collection and filter, and replaces only an equal one. Always requiring `--overwrite` would have put that option into every nightly job, where it protects nothing. A file beside the export would have kept the formats, but is lost when the export is moved, and needs a commit of its own.

**Cost.** An export of 0.7.0 or earlier names no source, so replacing it needs `--overwrite` once. Release 0.7.0 refuses the new `.npy` files, and needs `--ignore-columns export_source` for the new `.jsonl` files; it still reads directories and tables.

**Test.** `PointWriterTest`: `exportReplacesOnlyOneOfTheSameSource`, `exportThatNamesNoSourceIsKept`.
