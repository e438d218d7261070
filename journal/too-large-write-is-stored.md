# A write that got 413 was partly stored

**Found by** a model tester. Through a gateway with a 2 GiB heap, one ID shard's part exceeded the write budget of a leader with 512 MiB.
The other shards stored their 73 rows, although 413 means that nothing was stored.

**Cause.** The gateway gave the whole request one shard's error.

**Fix.** If any id is acknowledged, the response is 503 with the refused ids. A request of only those gets 413. The Java client's
`WriteException` already lists them.

**Test.** `HttpApiTest.writeIsTooLargeOnlyIfNothingWasStored`. **Cost.** None.
