# Invalid client ids collided

**Found** by a model tester of 0.5.0: two writers with different client ids that were not valid Unicode both got 200, and one point was lost.

**Cause.** Decoding and encoding UTF-8 replaced the invalid parts, so the shard took the second write for a retry.

**Fix.** Invalid UTF-8 in a binary upsert and an unpaired surrogate in any client id get `INVALID_ARGUMENT`. A remaining collision would
meet the [content hash](reused-sequence-drops-write.md).

**Test.** `HttpWriteOrderTest.clientIdThatIsNotUnicodeIsInvalid`.

**Cost.** None.
