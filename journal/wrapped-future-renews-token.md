# Java: a wrapped write replaced another client's later one

**Found by** a tester (a model), and [left open](derived-future-timeout.md) in 0.7.0. After a timeout on `allOf`, the write went on renewing its token, and could undo a later delete.

**Cause.** The client assumed that a caller waits until it sees the wait end. The JDK's wrappers report nothing.

**Fix.** The assumption is reversed: a caller waits only during its call, and while a thread blocks in `join`, `get` or the new `awaitAll`. An earlier trial of that rule refused 100 of 200
overlapping writes of one client. Three additions keep the refusals to writes that another client has overtaken:

| Refusal without a competing client | Remedy |
|---|---|
| The client's own earlier write makes the token stale | The leader keeps the client, sequence and token of an id's last asynchronous write. All of 2,000 such writes now succeed on one node. |
| A new client has no token | Its first asynchronous write to a collection fetches them. Fetching at `connect` would make every reader dial every ID shard's leader, and `getCollection` sends nothing. |
| The caller starts all writes, and then joins them one by one | A stale write waits for a thread to block on it: for a second if its future has a callback or wrapper, and otherwise for most of its timeout. Earlier writes of its ids go ahead meanwhile. Without that, the joined write waited for a later one that nobody had joined yet, and 384 and 499 of 500 were refused. |

**Cost.** A write that only callbacks or wrappers wait for is refused for ids that another client has written since this client's last reply from their shard, and after an alias switch or some leader changes. The caller must submit it again.
On one node, after another client had deleted all 1,000 ids, 500 overlapping writes were all refused under `allOf`, and all succeeded under `awaitAll`. Leaders of 0.7.0 do not know own writes, and refused 142 of 2,000 overlapping ones.
The first asynchronous write blocks for one round trip, or up to 2 s.

**The first form kept own writes in a table per shard,** whose size fell with the cluster's shard count. A tester (a model) sent 30 overlapping batches of 1,000 ids from one client, and 86 and 92 of 180 were refused.
They are now part of the table of all writes, so both have one capacity: 4 bytes per id, and 32 per request.

**Open.** Three wrapped writes are still refused although no other client has written: just after an alias switch, a first one from a callback, and one that follows the client's own through another name.
The first cannot be told from a late write. The second needs tokens before the callback runs, and the third tokens that all handles of a collection share.

**Tests.** `WrappedWriteTest`, `WriteFutureTest`, `CoppiceClientTest.firstAsynchronousWriteHasATokenWithoutAWaitingThread`.
