# Batches with one large filter ended a node during an outage

Found by a tester (a model) of 0.7.0. While a cell had no majority, a node with a heap of 1 GiB got eight batches of 1,000 searches that shared a filter of 100,000 ids. It exited with `OutOfMemoryError`.

**Cause.** The request memory counted the filter once, but each search bound its own copy of 800 kB. Each `UNAVAILABLE` lets a batch start one more search, so all 8,000 were soon in flight.
The copies that a node decodes had a limit per core and thread, whatever the heap, and those in the scans of other nodes had none.

**Fix.** A `Filter` keeps its latest binding, so all searches share one condition. The HTTP server binds it on a worker thread. A waiting search then holds nothing large, and the window needs no further limit.
Running queries and the filters of remote scans are charged to [the node's budget](memory-limits-exceed-heap.md), in place of the limit per core. Each event loop takes that memory in blocks of 128 KiB, so most queries touch no shared counter.

**Cost.** A `Filter` that has been used holds its condition too.

**Test.** `FilterTest.requestsWithOneFilterShareItsConditionUntilTheFieldsChange`.
