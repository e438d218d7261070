# A gzip file with zero padding was refused

**Found** by a model tester of the fix for [damaged gzip files](truncated-input-accepted.md). `gzip`, Python and 0.5.0 read such files, which
tape blocking and `dd conv=sync` produce.

**Cause.** Commons Compress takes any byte after a member for the start of another.

**Fix.** `GzipMembers` decodes one member at a time, and accepts zero bytes that reach the end of the file. Whole members that were replaced by
zeros look the same, but so does a file that is cut between two members.

**Test.** `PointReaderTest.readsGzipThatIsPaddedWithZerosAndRejectsDataAfterThem`.

**Cost.** None.
