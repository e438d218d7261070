# The cost of a hot cell on each of its copies

## Problem

In [`jump`](hot-cell-splits.md), a hot scan of `towns` grew from 29,000 to 146,000 rows in 40 s. Every copy also merged by itself, on the core that serves, and a split waited for those merges.

## Method

`bench/run-scan-benchmark -Dcount=2000000 -DhotSeconds=...` loads the hottest cell, applies the scenario's own writes, and sends its hot queries. The cell never splits there, and every merge ends at once.
The options below ran in an earlier form of it. All builds of a comparison alternate in one process, on one vCPU of a Zen 5 at 2.7 GHz. "AVX2" means `-XX:UseAVX=2`, and "lookup" the codes for AVX-512 VBMI.
Other load changed all times by up to three times within minutes, so only ratios within a row count. Equal builds differed by up to 10%.

## What the writes are

Each hot write is one of 5,000 source vectors, moved up to a fifth of the way to another one, and the hot queries are those sources. So each source gathers about one near-duplicate per second. There are two phases.

| Time | The 20th neighbor | Consequence |
|---|---|---|
| Until about 20 s | Belongs to another source | The radius stays large while the rows multiply. In a cluster of 32 dimensions nothing prunes. |
| Later | Is a near-duplicate | The radius is tiny, but only after most segments have given their few near-duplicates. |

Given the final radius at 40 s, the old scan of `towns` read 14,600 rows instead of 147,000, in a fifth of the time. At 10 s it read 68,000 instead of 70,000.
The gains below depend on such near-duplicates, as consecutive video frames have. Writes that are spread evenly stay in the first phase.

## Roofline

At 12 s, a query of `towns` with seed 8202 scores 77,000 rows in an estimated 2.7 stages: 6,500 blocks, or 2 MB. With AVX2 a block takes 74 vector operations.
In C that was 9 ns on a quiet core and 14 to 21 ns on a busy one, so **60 to 135 us per query** is the limit of these codes. From memory, 2 MB take another 200 us, which a batch shares.
The new scan took 91 to 200 us there. The first phase therefore cannot become several times cheaper with this kernel.

| Kernel with AVX2, ns per cached block | Fastest | Median |
|---|---|---|
| C | 8.9 | 14.0 |
| `ShortCodeKernel`, and the checksum that the first query of a batch adds | 14.7 and 15.5 | 25.1 and 28.3 |
| On an array, with both halves of a block unrolled, in another run | No faster than `ShortCodeKernel`: C2 spilled most vectors, and loaded each constant shift anew | |
| **On an array, with a loop over the words of two blocks** | 11.5 | 18.7 |
| The same with one block; with three | 14.4; 14.6 | 21.6; 20.8 |
| Two passes, with the multipliers in registers | 14.4 | 19.1 |

## Changes

1. **Probes.** If parts of several segments enclose a query, it scans the nearest blocks of each before any in full.
2. **Heap codes.** With 256-bit vectors, `HeapCodeKernel` scores a copy on the heap, which needs no checksum. It uses the heap that lookup codes would take.
3. **Coplanar clusters stay in one part.** From 30 rows per source on, a merge took the groups of near-duplicates for clusters, and wrote 3,000 parts.
4. **Fewer merges.** At one scan per two writes, four segments merge at a time instead of two.

The table shows the time of a single query *without* one change, relative to the build with all. Each entry has `towns` (seed 8202) and `drives` (8201); the fastest of three rounds.

| Without | Kernel | At 15 s | 30 s | 45 s | Builds, percent of a core |
|---|---|---|---|---|---|
| Nothing, in us | AVX2 | 107, 49 | 88, 53 | 65, 32 | 5.5, 5.3 |
| | Lookup | 101, 40 | 77, 39 | 76, 29 | 6.2, 5.3 |
| Probes | AVX2 | 1.13, 0.98 | 1.78, 1.07 | 2.29, 1.38 | |
| | Lookup | 1.00, 1.01 | 1.86, 1.27 | 1.74, 1.31 | |
| Heap codes | AVX2 | 1.57, 1.15 | 1.65, 0.96 | 1.13, 0.97 | |
| Coplanar clusters | AVX2 | 1.00, 0.98 | 1.07, 0.92 | 1.46, 2.29 | 8.9, 8.9 |
| Fewer merges | AVX2 | 0.98, 0.90 | 0.94, 0.78 | 0.87, 0.93 | 8.7, 7.3 |

Other runs showed probes to cost 2 to 15% at 15 s, where they cannot shrink the radius. The optimum of the merges is flat, as [before](hot-writes.md#buffered-rows-that-prune): the scans lose about half of what the builds save.

## Result

The time relative to the build before (624227cf), as the range over seeds 9101 to 9103, which the tuning did not use. Each is the median of three rounds. This build still probed within one segment, which affects only 0 s.

| Data | Kernel | Batch | At 0 s | 15 s | 30 s | 45 s |
|---|---|---|---|---|---|---|
| `towns` | AVX2 | 1 | 0.72-0.86 | 0.85-0.98 | 0.67-0.82 | 0.35-0.46 |
| | | 16 | 0.81-0.97 | 0.92-1.00 | 0.76-0.89 | 0.45-0.60 |
| | Lookup | 1 | 1.00-1.07 | 1.06-1.16 | 0.78-0.88 | 0.42-0.55 |
| | | 16 | 1.05-1.08 | 1.06-1.14 | 0.92-1.01 | 0.56-0.78 |
| `drives` | AVX2 | 1 | 0.89-0.90 | 0.88-0.97 | 0.65-0.75 | 0.29-0.40 |
| | | 16 | 0.95-0.98 | 0.92-1.00 | 0.78-0.85 | 0.44-0.53 |
| | Lookup | 1 | 1.05-1.10 | 1.03-1.18 | 0.74-0.84 | 0.41-0.54 |
| | | 16 | 1.06-1.14 | 1.04-1.21 | 0.87-0.93 | 0.56-0.66 |

From 15 to 30 s, builds took 3 to 10 us per write instead of 12 to 37. The old build did merges here that starved on a real node. With large merges deferred in both, `towns` with seed 8202 took 0.59 of the time at 12 s and 0.29 at 40 s, with AVX2 and single queries.
Without probes within one segment, the lookup codes took 0.95 to 1.03 at 0 s. Ordinary queries of `towns`, `drives`, `arcs`, `landcover` and `revisits` took 0.89 to 1.00 with AVX2, and 1.01 to 1.05 with lookup codes: they wait for memory, which hid the checksums.
Learned embeddings were not measured.

**The target of 1.2 times the fully merged cell is missed.** At 15 and 30 s, a single query took 1.13 to 1.42 times as long with AVX2, and 1.28 to 1.69 times with lookup codes. Each further segment costs 3 to 5 us, and the write buffer a tenth of a scan.

## Splits

- `Begin` cancels a running large merge. The build tests for that between parts; a test per row made the first cancellation discard the compiled loops.
- The early compaction merges all segments that lose a quarter of their rows, not only the large ones, and no other task may take them meanwhile.
- A log of the builds on nine nodes showed the new cell's caches copying about 11 segments of 5,000 rows, which each then merged in 0.25 to 0.7 s of CPU time. Now the voters merge them before they report that they are ready.

These three were not timed alone. With the first two, ten nodes with AVX2 split the hot cell of `towns` in 8.8 and 7.5 s at 20,000 queries/s, and failed no query in 50 s. But 32 of 48 seconds had a p99 over 25 ms.
Two later runs, one with the third change, fell into a period when the machine was about half as fast. They were overloaded, failed 47% and 68% of the queries, and took 9 to 18 s per split, of which 4 to 10 s came before `Begin`.
With all three and lookup codes, nine nodes at 12,800 queries/s split it in 6.8, 7.6 and 5.8 s, and failed no query in 60 s. Their worst second had a p99 of 106 ms, and 37 of 58 seconds were over 25 ms.
A scan then read at most 84,000 rows, in 200 us. Each of these is one run on a busy machine, without a run of the old build beside it.

## Not kept, or not built

| Idea | Result |
|---|---|
| Shipping every large segment to the caches | Not built. In the first of those runs all builds took 9% of the nodes' CPU time, including the flushes and the voters' builds, which would stay. Scans took 37%. |
| One thread for all builds | Not built. A flush would wait for a merge, and with cancellation a copy has at most one of each. |
| Heap codes without early loads | Up to 16% faster for a cached cell and single queries, but 13% slower on ordinary `drives`. The loads are now skipped only where most blocks are needed. |
| Probes within one segment | They cost up to 14% where they cannot shrink the radius. Without them, a query whose near-duplicates are not in the part with the nearest centroid scans that part with a large radius, and a fully merged hot cell takes up to 1.2 times as long. |
| A second heap kernel, unrolled for stages of 12 features; fewer broadcasts in the first | Within the noise of equal builds: the vector units are the limit. |
| Probes of half or twice the size | Within 9% |
| Flushing at half the size | Scans took up to 18% less, which was about what the builds added. |
| Recognizing near-duplicates by their centers alone | `grains` took 1.15 times as long: its centers share a subspace, but its rows do not. |
| Larger batches in an overload | Not built. A hot batch had about six scans there, and the kernel is limited by its operations. |
