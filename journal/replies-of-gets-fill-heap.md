# Concurrent gets ended a node

Found by a tester (a model) of 0.7.0. 800 HTTP callers each got 4,000 vectors of dimension 1,024 from one node with a heap of 1 GiB. It exited with `OutOfMemoryError`.

**Cause.** A get asked 32 ID shards at once, and reserved memory only when the first reply had arrived. So each had up to 16 MiB in flight that nothing counted.
A node also built any number of replies in one turn. Scrolls had the first mistake too.

**Fix.** A get or scroll reserves the largest reply of one shard before it sends anything, and gets 429 if that fails. It has more requests in flight only while half of the request memory stays free.
Reserving all 32 replies was rejected: a get of 100 ids with payloads would take 2 MiB, and 200 ordinary ones would be refused.
The node that reads a shard charges the largest reply to [its budget](memory-limits-exceed-heap.md) first. Without memory it tells a get to wait, and refuses a scroll, which the client repeats.
That replaces the limit of 256 open pages.

**Cost.** On a node whose request memory is half used, a get asks one shard at a time.

**Tests.** `ExpensiveReadTest.getSendsOnlyTheRequestsWhoseRepliesItHasReserved`, `HttpConnectionTest.lookupsGetFewerRepliesInFlightAsMemoryRunsOutAndThenNone`.
