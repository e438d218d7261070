# `import` mishandled six kinds of unusual input

**Found** by a model tester of 0.5.0.

| Input and effect | Cause | Fix | Test |
|---|---|---|---|
| Repeated Parquet column names: wrong vectors | Values are read by name | Refused | `repeated-name.parquet` |
| Concatenated Parquet files: rows dropped | Only the last footer is read | Refused | `concatenated.parquet` |
| A truncated `.jsonl` export: rows dropped | No checksum | [A checksum](damaged-export-restores-wrong-ids.md) | `PointWriterTest` |
| The `.jsonl` export of an empty cluster: refused | It looked like a failed copy | It states that it is empty | `PointWriterTest` |
| A file rewritten during the import: rows of two versions | It is read twice | Its size and modification time are checked after each batch is read | `PointReaderTest` |
| A `longdouble` attribute `distance`: a stack trace | The warning's errors were not caught | They are a warning too | `long-double-distance.h5` |

The samples belong to `PythonFilesTest`. After a rewrite the exit code is 1 if rows were stored; those are all from the validated version.

**Open.** A file with an untagged opaque attribute (`numpy.void`) on the root group is still refused, with exit code 2 and nothing stored.
jhdf 0.13.0, its latest release, fails on the empty tag while it parses the group's header, so catching the error leaves no group to
read. Delete the attribute with h5py.

**Cost.** One `stat` call per batch and file.
