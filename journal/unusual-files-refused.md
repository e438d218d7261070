# `import` refused unusual valid input

**Found** by a model tester of the stricter [import checks](import-ignores-ids.md). Nothing was stored. 0.5.0 read the first three.

| Input | Cause | Fix | Sample |
|---|---|---|---|
| Space-separated text after a line of spaces | It counted as a row of empty fields | Only if it has as many spaces as the first row | `leadingLineOfSpacesIsNoRow` |
| HDF5 with a cycle of soft links | jhdf overflowed its stack | Such a link holds no ids | `link-cycle.h5` |
| `--dataset x:y/vectors` or `~a/vectors` | The name was split like a file's | It is split at the last slash | `group-names.h5` |
| Parquet that gzip has compressed as a whole | It was never decompressed | It is, unless it starts as Parquet | `whole.parquet.gz` |
| Bitshuffle with Zstandard | jhdf lacks it | `BitshuffleDecoder` decodes its blocks too | `bitshuffle-zstd.h5` |

The tests are in `PythonFilesTest` and `PointReaderTest`.

**Not changed.** A gzip header whose extra field has no subfields violates RFC 1952, and is refused as corrupt. `gunzip` reads it.

**Cost.** None.
