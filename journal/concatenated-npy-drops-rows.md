# `import` dropped all but the first array of a `.npy` file

**Found** by a model tester of 0.5.0: a file from repeated `numpy.save` calls gave 1,000 of 10,000 rows, and exit code 0.

**Cause.** The reader checked only that the file was long enough.

**Fix.** Bytes after the array are refused, unless they are an export's trailer. The same holds for ids files and `.npz` members.

**Test.** `PointWriterTest.bytesAfterANpyArrayAreRefused`.

**Cost.** None.
