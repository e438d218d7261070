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
| Unsent replies (direct) | *H*/8; once for nodes, once for clients | The largest queue's connection is closed |
| Export pages | A third of the above for new exports; 64 cursors | `OVERLOADED` |
| HTTP bodies, results and responses | *H*/2, at most 512 MiB | 429 or 413 |
| Sockets | 15/16 of the descriptor limit | Idle HTTP connections are replaced, others refused |

The heap's bounds are separate, and add up to more than *H*. A load that fills all of them at once has not been tested.
