# An export with a damaged end was restored under wrong ids

**Found** by a model tester of 0.5.0. With a flipped bit, zeros or a cut at its end, `backup.npy` was imported under row indexes. A
`.jsonl` export that was cut at a line end was imported in part. Both exited with 0.

**Cause.** Only the trailer marked a `.npy` file as an export, and surplus bytes were ignored. `.jsonl` had no checksum.

**Fix.** Bytes after the elements must be a valid trailer. Without one, `NAME.ids.npy` beside the file needs `--ids` or `--row-ids`.
The first line of a `.jsonl` export announces a checksum, which its last line carries. A separate checksum file was rejected: it needs a
second rename, and a copy without it would pass unchecked.

**Test.** `PointWriterTest.truncationsAndFlippedBitsAreDetectedOrHarmless`, at every byte.

**Cost.** Two lines of a `.jsonl` export have one more key, and an empty export has a line without a point. To import an edited export, remove those keys.
