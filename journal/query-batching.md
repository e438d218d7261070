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

## Shorter tasks and stronger affinity on `photos`

Four settings alternated every 3 s in one cluster at 1,400, 2,000 and 2,600 queries/s: tasks of 4 or 0.5 ms, with or without
4 ms more allowance for the preferred replica. The median one-second p99 at 2,000/s was 50 to 67 ms in all four, so nothing changed.
A node at 11 scans per pass took 2.4 ns per row, and nodes at 3.6 per pass took 3.1 to 3.6.

## Release 0.2.0 against 0.3.0

Queries/s per core at 1 million points (845,000 for `photos`), in alternating runs on a machine with no other job.

| Data | 0.2.0 | 0.3.0, with plain checksums in every kernel |
|---|---|---|
| `drives` | 12,075; 11,625; 9,315 | 10,412; 12,054; 8,280 |
| `blobs` | 3,680; 3,500; 4,302 | 3,618; 2,662; 3,117 |
| `photos` | 384; 420; 270 | 238; 354; 198 |

The loss is probably that of [verifying scans](scan-kernel.md); the other changes between the releases were not measured apart.

## Single runs of release 0.2.0

| Data, seed | **Coppice** | `baseline` tag | Best peer at recall 0.999 | Ratio | hnswlib at 0.99 | FAISS flat |
|---|---|---|---|---|---|---|
| `drives` 1M, 61 (a) | **4,625** | 3,675 | 2,903 (IVF) | 1.6 | 5,497 | 316 |
| `drives` 1M, 61 (b) | **11,040** | | | | | |
| `drives` 1M, 63 (c) | **5,875** | | 7,338 (hnswlib) | 0.8 | 13,304 | 436 |
| `drives` 1M, 63 (e) | **11,250** | | 7,338 (from the row above) | 1.5 | | |
| `drives` 10M, 71 (d) | **6,250** | | 2,049 (IVF) | 3.1 | 1,774 | 42 |
| `blobs` 1M, 62 (a) | **2,062** | 484 | 287 (IVF) | 7.2 | | 382 |
| `blobs` 1M, 64 (c) | **1,266** | | 496 (IVF) | 2.6 | | |
| `blobs` 10M, 72 (d) | **2,375** | | 332 (IVF) | 7.2 | | 37 |
| `photos` 845k (a) | **266** | 80 | 983 (hnswlib) | 0.3 | 1,602 | 424 |
| `photos` 845k (c) | **184** | | | | | 544 |

- (a) The vCPUs waited for the host during 8% of their CPU time.
- (b) On another machine of the same type, whose other cores were all busy.
- (c) Beside two imports of 10 million points on the same disk. The write p99 of `drives` and `blobs` was 0.8 s.
- (d) The peers ran separately, on the same data. IVF had 4,096 lists; 16,384 were not measured. hnswlib did not reach recall
  0.999 on `drives`, and ran on the machine of (b).
- (e) The quietest run: beside one other cluster, on an idle host. At 70% of this rate, p99 was 10.8 ms and p99.9 18 ms. The other
  cluster, `blobs` 64, passed 3-second trials at 4,060 per core, and was stopped before it had confirmed a rate.

| Step | `drives` 1M (a), (c) | `blobs` 1M (a), (c) | `drives` 10M | `blobs` 10M |
|---|---|---|---|---|
| p99 | 4.9, 9.9 | 8.1, 9.1 | 42 | 22 |
| p99.9 | 10, 17 | 14, 17 | 87 | 54 |
| Longest GC pause | 7.2, 9.2 | 6.4, 10.7 | 11.7 | 11.5 |
| p99 when 0.1% of the queries are far from all points | 4.6, 6.8 | 7.4 | 13 | 20 |
| Highest one-second p99, one node paused for 4 s | 16, 11 | 49 | | |
| Highest one-second p99, one node killed | 24, 12 | 42 | | |
| Restart of that node until the cluster serves, seconds | 7.8, 7.3 | 7.4 | 8.5 | 9.3 |
| Answers at twice the highest rate, relative to that rate | 194%, 200% | 126%, 200% | | |

| Option | Data | With the option | Default |
|---|---|---|---|
| ReadIndex (`--no-leases`) | `drives` (a) | 4,125; p99 at 70%: 7.4 ms | 4,625; 4.9 ms |
| One query per pass (`-Dcoppice.scan.maxBatchSize=1`) | `blobs` (a), `photos` (a) | 1,550, 234 | 2,062, 266 |
| `--max-cell-size 30000` | `drives` 61, `blobs` 62 | 3,875, 1,552 | See above |
| `--max-cell-size 500000` | `drives` 61 | 10,250 | See above |
