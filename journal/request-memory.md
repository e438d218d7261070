# What clients' requests can make a node hold

*H* is the maximum heap, which is also the limit of direct memory. *W* is `writeMemoryBytes`: *H*/32, from 8 to 256 MiB. The table holds from *H* = 256 MiB on.

| Holder | Bound | At the bound |
|---|---|---|
| Incomplete frames | *H*/8, at least 64 MiB; once for nodes, once for clients | The connection is closed |
| Decoded writes, also relayed ones | 3*H*/32; *H*/16 each | `OVERLOADED`; `TOO_LARGE` |
| `WriteQueue` (part of the above) | 3*W*/8 for small and for large writes | Wait, then `OVERLOADED` |
| Intents | *W*, and [a reserve](lost-cell-intents-block-writes.md) of *W* | Admission waits |
| Sessions | *H*/8, at most 512 MiB; 12/8 of that for established clients | Writes are refused |
| Unflushed rows; retained log entries | *W* each; 5/4 of that for rows on a full disk | Writes wait; logs are trimmed |
| WAL records that are not durable | *W*/2, at least 16 MiB; checkpoints can exceed it | Writes are refused, appends dropped |
| Unsent replies (direct) | *H*/8; once for nodes, once for clients | The largest queue's connection is closed |
| Export pages | A third of the above for new exports; 64 cursors | `OVERLOADED` |
| HTTP bodies, results and responses | *H*/4, at most 512 MiB | 429 or 413 |
| Sockets | 15/16 of the descriptor limit | Idle HTTP connections are replaced, others refused |
| Departure records; tables of recent writes | *H*/16 each, at most 128 MiB; a further eighth of that for samples of versions | The oldest are dropped |
| Query samples | *W*/2 | The oldest are dropped |
| Relayed snapshots; chunks; running fetches | *W*; *W*/2; 3*W*/8, or 6 MiB | See [snapshot-relay-heap.md](snapshot-relay-heap.md) |

Incomplete frames and unsent replies are in direct memory. The others [fit the heap together](memory-limits-exceed-heap.md).
