# Damage to a segment of 0.1.0 was served

Found by a model tester of 0.5.0. With one flipped bit in a vector of a segment that 0.1.0 had written, get and export returned the damaged vector.

**Cause.** Format 2 stores no row checksums, so every row counted as intact.

**Fix.** Opening such a file, whose CRC32C is then verified, computes them. They take 4 bytes of heap per row until the segment is rewritten.

**Test.** `ReleasedFormatTest.detectsDamageToRowsThatHaveNoStoredChecksum`.
