# `import` of 20,000 files crashed the JVM

**Found** by a tester (a model). The JVM aborted for lack of memory, although memory was free. Nothing was stored.

**Cause.** Each table kept up to four memory mappings of temporary files, and Linux allows 65,530.

**Fix.** `SpoolPool` packs temporary files of up to 16 MiB into files of 256 MiB, which are mapped once. So the number of mappings follows the size of the input, about one per 16 MiB at worst. One set of files for the whole import would have serialized the parsers, or made every reader wait for the last. Listed `.npy` and other binary files are read in place, with one mapping each.

**Cost.** One more copy of each small temporary file, within the page cache.

**Test.** `UnchangedValuesTest.smallFilesShareTheirMemoryMappings`.
