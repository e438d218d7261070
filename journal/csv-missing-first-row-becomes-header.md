# A first CSV row of `NA,NA,NA` counted as a header

**Found** by a model tester. In a file without ids, every point got the index of the row before it, and the import exited with 0.

**Cause.** Any first row without a number was a header.

**Fix.** A first row whose fields are all equal, or all markers of a missing value, needs `--header`. Other formats have no header row.

**Test.** `PointReaderTest.missingFirstVectorIsNoHeader`. **Cost.** That option, for such a header.
