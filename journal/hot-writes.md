# Writes into a hot cell

## Problem
At 70% of the highest rate, a hotspot with 5,000 writes/s saturated all nodes, and the worst second of a split had a p99 of 1 to 3 s.
Unless stated, figures are single runs of 6 one-core nodes with 1.5 million points on an 8-core VM, whose speed varied by a third.

## Where the CPU goes
A profile of two nodes, in percent of a core, with `drives --cluster-size 5000` at 20,000 queries/s after the changes below. Every node has the
hot cell, so its part does not shrink with more nodes. That of the ID shards does.

| Work | Uniform, 580 writes/s | First hotspot | Second hotspot |
|---|---|---|---|
| Scans | 24.6 | 29.9 | 30.7 |
| Of that, buffered rows | 1.1 | 2.2 | 3.1 |
| Segment builds, ID shards included | 0.9 | 4.5 | 7.4 |
| Raft passes | 3.8 | 7.3 | 8.2 |
| Of that, applying to ID shards and cells | 0.9, 0.7 | 2.5, 1.8 | 2.8, 2.1 |
| WAL thread | 3.5 | 4.5 | 4.5 |
| Planning and classifying for splits | 0.5 | 1.1 | 3.6 |
| JIT compilers | 6.8 | 5.6 | 7.4 |
| All | 70 | 83 | 92 |

No single item dominates. The scans grow for two reasons. The burst makes the region 5 to 15 times denser, which alone makes a hot scan of the
fully merged cell 1.3 to 2.1 times as slow. And the fresh rows lie in several segments: in `WriteBurstBenchmark` a query scored 8 to 13 parts instead of
3 to 5, and read 600 to 1,300 buffered rows in full.

## Buffered rows that prune
A hot cell flushed ten times a second to keep its buffer small. `ByteCodes` filters 64 buffered rows by one byte per component. It needs no training,
so it has no second path for rows outside a model's range, and the first scan builds it, so imports and ID shards pay nothing.

| Kernel, ns per row on a busy Zen 4 machine | Cached | From memory | From memory, distant rows |
|---|---|---|---|
| 16 rows at a time | 6.5 | 23 | 22 |
| The same, ending early | 6.9 | 20 | 9.8 |
| **64 rows at a time, sequential reads, ending early** | 6.2 | 13 | 7.3 |

The guess of 2 ns per row was wrong, because a buffer is rarely cached. With the first kernel and a flush threshold 64 times as high, buffers took 9%
of a node instead of 5%. The threshold is now 8 times as high.

`WriteBurstBenchmark` at 1,600 queries/s, with the first kernel and queries near stored rows. The mean of four hotspots of `drives`; the scan before the burst
varied from 14 to 21 us, so differences below a fifth mean little. The same runs on `towns` were noisier, from 17% to 29% against 22%.

| Flush threshold, least merge ratio | Builds | Build per write (us) | Scan (us) | Both, share of a core |
|---|---|---|---|---|
| No codes; 1x, 0.4 (before) | 127 | 11.1 | 64 | 15.7% |
| 1x, 0.4 | 129 | 9.5 | 53 | 13.2% |
| 8x, 0.4 | 49 | 7.3 | 56 | 12.6% |
| 16x, 0.6 | 37 | 7.6 | 44 | 10.8% |
| 64x, 0.4 | 19 | 5.4 | 67 | 13.4% |
| 64x, 1.0 | 20 | 10.6 | 48 | 13.0% |

The optimum is flat: what a policy saves in builds, it loses in scans.

## The worst second of a split
A log of long turns and builds showed turns of 30 to 110 ms while the new cell's read replicas copied its files, at 100 MB/s from and to the nodes that
served the donor. No query needs those replicas before the activation, so the source now spreads that copy over 2 s. Pacing by the queueing delay, as
for repairs, would take 10 s at this load and outlast the warm-up.

On `towns` at 14,000 queries/s, three of five runs before had a second with a p99 of 2.7 to 3.0 s at a split. One run afterwards had two splits and a
worst second of 53 ms. The credits changed in between too, so this change was not measured alone.

On 16 nodes a split took 24 s from its order, half of it planning at low priority. The donor then reached 1.75 times the maximum size, at which the
warm-up used to be skipped. That limit is now 2.5.

## Points that are only just arriving
Buffers were scanned last. Until the first flush, a query for new points therefore scanned the old segments with the radius of a distant query. A scan now
starts with the buffers if the last buffered row is nearer than every centroid. On one VM, 44,638 failed queries became 0, and the worst second from 3 s on
35 ms. A slower VM, at 91% CPU before the jump, still failed 6,474. The run before also had turns of 200 to 470 ms, whose cause was not found.

## Why 16 nodes still fail
In single runs of 0.5.0 on 16 nodes at 70% of the highest rate, the first hotspot failed no query, and the second 283,524 on `towns` and 68,541 on `drives`. An earlier build failed 108,850 and 273 queries on another seed of
`towns`, and 63,821 and 0 on one of `drives`.

- **Some hotspots need the whole cluster without any hot write.** The second on `towns` lies where a query scores four times as many rows as the mean. Its
  control ran at 99% CPU and missed 25 ms in two seconds. No cheaper write can cure that.
- **The others fit without the writes, and not with them.** On `drives` the control takes 88% of the CPU, at a p99 of 9 ms. With the writes the nodes reach 99%, and
  rows per query grow by 52% and 83%. Queries failed in the second half of a phase, when the region is densest and the cell splits.
- **Write latency follows saturation.** A move is three commits, and each of their hops waits for a turn of a busy event loop. On saturated nodes, with scan tasks of 3 ms, a commit
  took 16 ms and a call to the hot cell 38 ms at the median, against 4 and 6 ms under uniform load. The sync itself took 0.5 ms.

## Not kept, or not built
| Idea | Result |
|---|---|
| No uncommon traps (`PerMethodTrapLimit=0`), because the first split recompiles much of the write path | C2 took 0.19 instead of 0.32 cores, but the event loops 30% more |
| Copies at nice 5, builds at nice 15, short scheduler slices | No consistent change on three VMs |
| Shipping segments to the read replicas | Not built. On 16 nodes all builds of cells took 4.0 to 4.6% of the CPU, at 3 to 4 us per rewritten row. Relaying and storing a row takes 1 to 2 us, so the gain is under 3%, and the buffers would grow while the files travel. |
| Splitting in place | Not built. It saves each read replica a copy of 20 MB, about 0.1 s of CPU, but adds the build of the second half, about 0.3 s. |
