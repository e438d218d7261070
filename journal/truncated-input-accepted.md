# `import` accepted a truncated HDF5 file, and part of a damaged gzip file

**Found** by a model tester of 0.5.0. With 64 KiB of ids missing, 1,808 of 10,000 points were stored, each with another row's vector.
A flipped bit in the second member of a gzip file dropped that member and all later ones.

**Cause.** jhdf repeats a short read at the same position. The JDK's `GZIPInputStream` takes an invalid later header for the end.

**Fix.** An HDF5 file, and each file that a link leads to, must reach its superblock's end address. Commons Compress decodes gzip.

**Test.** `PythonFilesTest`, the `truncated` samples; `PointReaderTest.readsGzipMembersAndRejectsADamagedLaterHeader`.

**Cost.** One more library. It [refused zero padding](zero-padded-gzip-refused.md) at first.
