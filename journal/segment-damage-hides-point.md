# Two flipped bits passed the scan's checksum

Found by a model tester of 0.5.0. With bit 31 flipped in two components of one vector, searches omitted that point until the scrubber
reached the file.

**Cause.** The checksums on the heap were sums of salted 32-bit words. Two flips of bit 31 always cancelled, and two of any other bit half
of the time. The same sum covered codes, boxes, the id table and the Bloom filter, and a kernel added it up over all the chunks of a call.
Rows of segment format 2 had no checksum of their ids and versions while the file was open.

**Fix.** `CheckedChunks` computes a 64-bit NH hash plus the sum of the words, and compares each chunk on its own. It is now the only
implementation; the kernels call it on the chunks that they have read. Opening a segment of format 2 computes its row checksums.

**Failed attempts.** Multiply, XOR with a shift, multiply was rejected on paper: a flip of bit 31 changes the result by one of two values, so
such a pair still cancels half of the time. Salts from `SplittableRandom(0)` failed the new test, because its fourth value is twice its second.

**Tests.** `CheckedChunksTest` flips every pair of bits in a chunk, and every pair of sign bits under each kernel; `ReleasedFormatTest`.

**Cost.** The checksums take 10 bytes of heap per row instead of 5. `ScanBenchmark` on 200,000 Gaussian rows of dimension 64, one run each on
a loaded machine, in CPU microseconds per query:

| Data | Batch | Before | After |
|---|---|---|---|
| Equal variances | 1; 16 | 847; 569 | 1,122; 752 |
| Decaying variances | 1; 16 | 77; 76 | 107; 104 |

No finite checksum detects all damage: what remains passes with a probability of at most 2^-32.
