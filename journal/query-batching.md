# Batching in the query path

On 4 one-core nodes, a `drives` query cost 318 us of server CPU at 12,000 queries/s, of which the scan took 31%. Scan tasks were
limited to 0.5 ms, so every few queries paid for a turn of the event loop: system calls, Raft passes, and protocol code that
the scans had evicted from the caches. A wake-up costs 30 us on this machine even in C, and 2 us per query when 16 share it.

Three changes landed together, at the same time as the batching of writes, and gave 160 us at 24,000 queries/s. They were
not measured one by one:

- A task takes all waiting scans, up to 4 ms. The turns then lengthen by themselves as the load rises.
- A home scan under a lease skips the RPC layer and its timers.
- The result of a single scan is sent without a second collector.

## Options, one at a time

1 million `drives` points, four clusters side by side, single runs.

| Option | p99 at 28,000 and 38,000 queries/s | Answers/s when offered 80,000 |
|---|---|---|
| Default, two runs | 9, 27 and 7, 13 ms | 45,900 and 51,300 |
| One query per pass | 9, 26 ms | 45,400 |
| No cache affinity | 9, 56 ms | 48,300 |
| Affinity up to 3 times the load, not 1.5 | 10, 26 ms | 48,400 |
| ReadIndex instead of leases | 24, 108 ms | 48,700 |

Only the latency of ReadIndex is clearly beyond the noise: a `drives` scan reads little, so sharing a pass saves little. Leases stay the
default. Shared passes raised the highest rate of `blobs` from 1,550 to 2,062 per core, and of `photos` from 234 to 266.
On overloaded `photos`, 4 nodes answered 2,820 queries/s without affinity, 3,320 with a ratio of 1.5, and 2,900 with 3.

## Cell size

| Limit | Cells | Cells visited | `drives` queries/s per core | Import, points/s |
|---|---|---|---|---|
| 30,000 | 47 | 2.29 | 3,875 | 38,000 |
| 130,000 | 12 | 1.05 | 4,625 to 11,250 | 36,000 to 66,000 |
| 500,000 | 3 | 1.02 | 10,250 | 30,000 |

Cells smaller than a cluster multiply the scans. Larger ones gain nothing measurable and take longer to copy, so the default
stays at 130,000.

## Overload

A node used to shed once its queue had not drained for 700 ms. A fixed number of callers also keeps a queue from draining, and only
unlimited retries hid that. An overload now starts when the queue is both long and slow. It first ended after 500 ms without
a refusal; a node then went on refusing queries at 65% of its capacity, so it now ends after 100 ms.

## What failed

- `photos` stays below FAISS flat search. The scan took 85 us per cell at 7 queries per pass, and a query needs 9 or 10 cells.
  Deeper batches need more latency than the limit allows.
- The first runs at 10 million points found 969 queries/s per core, not 6,250 and 2,375. The search started right after the import, when the
  nodes still had about a minute of background work, and its early failures bounded it.
