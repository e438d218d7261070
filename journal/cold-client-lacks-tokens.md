# A cold Java client's asynchronous writes were refused for 100 s

**Found by** [a run on 1,000 nodes](faults-on-1000-nodes.md). 120 new clients wrote through callbacks, beside 1,900 others that were still connecting. Nearly 57,000 writes were refused, most as stale, although no other client wrote their ids.
The refusals fell to a fifth every 10 s.

**Cause.** Such a write [has only the tokens from before its call returned](wrapped-future-renews-token.md). The first one fetches them, but gave up after 2 s, and 256 handshakes took longer. The fetch was never repeated, so the first write
to each ID shard was refused, and brought its token. At 42 writes/s per client, that predicts the observed decay. The fetch itself was not logged.

**Fix.** The fetch has the client's timeout. The first call waits for it while tokens keep arriving, and for 2 s after the last one, so a lost shard delays it no longer than before.

**Rejected.** Blocking each write until its own shards have tokens would stall a caller's thread at every write to a lost shard.

**Cost.** The first asynchronous write can block for up to the client's timeout.

**Tests.** `WrappedWriteTest.tokensOfAColdClientArriveAfterSeconds`, `TokenPrefetchTest`.
