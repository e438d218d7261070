# What clients' requests can make a node hold

*H* is the maximum heap, which is also the limit of direct memory. *W* is `writeMemoryBytes`: *H*/8, at most 256 MiB.

| Holder | Bound | At the bound |
|---|---|---|
| Incomplete frames | *H*/8, at least 64 MiB; once for nodes, once for clients | The connection is closed |
| Decoded writes, also relayed ones | 3*H*/16; *H*/16 each | `OVERLOADED`; `TOO_LARGE` |
| `WriteQueue` (part of the above) | 3*W*/8 for small and for large writes | Wait, then `OVERLOADED` |
| Intents | *W*, and [a reserve](lost-cell-intents-block-writes.md) of *W* | Admission waits |
| Sessions | 2*W*; 12/8 of that for established clients | Writes are refused |
| Unflushed rows; retained log entries | *W* each | Writes wait; logs are trimmed |
| WAL records that are not durable | *W*/2, at least 16 MiB; checkpoints can exceed it | Writes are refused, appends dropped |
| Unsent replies (direct) | *H*/8; once for nodes, once for clients | The largest queue's connection is closed |
| Export pages | A third of the above for new exports; 64 cursors | `OVERLOADED` |
| HTTP bodies, results and responses | *H*/2, at most 512 MiB | 429 or 413 |
| [Payloads of searches](search-payload-memory.md) | *H*/8, at most 192 MiB; once for queries, once for scans | Queries wait at their clients, scans on the node |
| Sockets | 15/16 of the descriptor limit | Idle HTTP connections are replaced, others refused |

## The bounds together exceeded the heap

With the caches and snapshot relays, they add up to over 2*H* for a heap of up to 1 GiB. They are now shares of [one budget](memory-limits-exceed-heap.md).
A model showed the effect on three nodes with 256 MiB heaps at dimension 512. Short-lived clients filled the sessions, 36 threads sent
overwrites and search batches with `k` = 10,000, and one disk was frozen. In some runs a node with a working disk ended with `OutOfMemoryError`.

**Failed attempt.** One shared budget counted requests, sessions, intents, buffers and pending log records. At 11/16 of the heap it shrank the caches and logs and
refused large HTTP requests, and at 13/16 all. A node still ran out of heap, so it was not adopted. It did not count the buffers of idle scan workers, which
[a heap dump](idle-scan-buffers-fill-heap.md) showed later.
