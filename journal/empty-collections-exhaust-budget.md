# Empty collections exhausted the memory budget

Found by a tester (a model) before the release of 0.8.0. An idle node with a heap of 512 MiB and 110 empty collections of 64 ID shards refused every upsert of 2,500 points and every get of 5,000.

**Cause.** An idle replica had two estimates. The [catalog](bounded-catalog.md) admitted it at the measured 14 KiB, and the [budget](memory-limits-exceed-heap.md) charged 48 KiB.
A full catalog was charged with 70% of the heap, which is above the ceiling of HTTP requests.

**Fix.** Both use `MemoryUsage.REPLICA_BYTES`, 14 KiB. Rows, buffers, logs and sessions are charged separately, as before. Admitting by 48 KiB would have refused two thirds of the collections that fit.

**Cost.** None.

**Test.** `BoundedCatalogTest.fullCatalogIsChargedAtMostAQuarterOfTheHeap`, which measured 11.2 of 16 MiB before.
