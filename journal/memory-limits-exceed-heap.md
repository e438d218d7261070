# The memory limits of a node added up to twice its heap

- **Found by:** a model tester, on three nodes with 256 MiB heaps at dimension 512. Short-lived clients filled the sessions, 36 threads sent overwrites
  and search batches with `k` = 10,000, and one disk stalled.
- **Symptom:** a node with a working disk ended with `OutOfMemoryError`.
- **Cause:** each [holder](request-memory.md) had a limit, but their sum was over 2*H* for a heap *H* of up to 1 GiB, and exceeded *H* up to about 4 GiB.
- **Fix:** smaller fixed shares, whose sum is 0.90*H* from 1 to 2 GiB, 0.95*H* at 256 MiB, and less above 2 GiB. No cap changed, so a heap of 8 GiB differs
  only in the decoded writes. The 30 minutes of sessions, the departure logs, the tables of recent writes and the largest binary write are unchanged.

| Limit | Before | After | Reaches its cap at |
|---|---|---|---|
| `writeMemoryBytes`: intents, buffers, retained and unsent entries, pending WAL records, snapshots, query samples | *H*/8 | *H*/32 | 8 GiB |
| Sessions | *H*/4 | *H*/8 | 4 GiB |
| HTTP requests | *H*/2 | *H*/4 | 2 GiB |
| Decoded writes | 3*H*/16 | 3*H*/32 | No cap |

- **Result:** before, one of two runs lost a node, and the six nodes held 211 to 250 MiB after a full collection. After, none of four runs did, and no
  node held over 149 MiB. The runs' batch sizes varied. The machine was overloaded, and on neither build was an upsert of that phase fully acknowledged.
- **Tests:** `HeapLimitsTest.limitsFitTheHeapTogether`, which fails with the former shares; `WriteBudgetTest`.
- **Cost (speed not measured):** below 8 GiB, which includes the default heap with under 7 cores, writes wait and buffers are flushed earlier, and a lagging
  replica needs a snapshot sooner. It then catches up only at a lower write rate, because the log must outlast the copy. Below about 1.6 GiB a cell of the
  default size is not relayed. A node with all 256 shards takes half as many short-lived clients below 2 GiB, and 20,000 only from 4 GiB on.
  The largest HTTP write needs 2 GiB instead of 1. A relayed write above *H*/32 may exceed the relayed writes' half of their budget.
- **Not counted:** the JVM's own objects, row indexes, the cluster map, running scans, checkpoints, messages that exceed a frame, and G1's rounding of
  large arrays. Sessions and intents follow their leaders' limits. So this is no proof, and below 256 MiB the minimum sizes still exceed the heap.
- **Failed attempt:** one shared budget counted requests, sessions, intents, buffers and pending log records. At 11/16 of the heap it shrank the caches and logs and
  refused large HTTP requests, and at 13/16 all. A node still ran out of heap. It did not count [the buffers of idle scan workers](idle-scan-buffers-fill-heap.md).
