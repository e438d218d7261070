# A read error ended `import` with a stack trace

**Found** by a model tester, who made the backup's disk fail during a restore.

**Cause.** The JVM reports a failed read of a mapped page as `InternalError`, which nothing caught.

**Fix.** `PointReader` converts it to an error that names the file. The exit code remains 1.

**Test.** `InputErrorTest.readErrorOfAMappedFileNamesTheFile`.

**Cost.** None.
