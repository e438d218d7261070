# Concurrent small gets were refused for memory

Found by a tester (a model) before the release of 0.8.0. 1,000 HTTP callers each got 40 points (6 KB) from one node with a heap of 1 GiB, and 77% of the requests got 429. 0.7.0 answered all.

**Cause.** A get or scroll [reserves the largest reply of a shard](replies-of-gets-fill-heap.md) before it sends anything. A payload can have 64 KiB, so eight ids reserve 576 KiB.
A lookup without that memory was refused at once, although the others held theirs only for a moment and hardly used it.

**Options.** A smaller limit in each shard request still needs 128 KiB with the point that passes it, which is 512 MiB for 4,096 connections. Nodes of 0.7.0 would also ignore it.
Waiting until the budget is entirely full would leave the admitted lookups no memory for their responses.

**Fix.** `ReplyMemoryQueue` makes a lookup with a small body wait, in the order of arrival and for up to 5 s, while the reply reservations of others would leave less than a quarter of their sum free.
A lookup releases its reply reservation when its last reply has arrived. Lookups with large bodies are still refused, because they would fill the memory while they wait.

**Cost.** Each get and scroll takes one lock twice. A queued one groups its ids by shard twice.

**Test.** `HttpConnectionTest.smallLookupsWaitForTheReplyMemoryOfOthers`.
