# Cheaper queries on clustered data

## Problem

On clustered data a query scores a few thousand rows, yet it cost as much as scoring many times that number. Profiles showed cache misses that were
served one at a time, and the preparation of parts that held no neighbor.

## Method

`bench/run-scan-benchmark` runs the builds in turn in one process, on one core, and checks their answers against each other and a linear scan.
A ratio is the median over 3 to 5 rounds. Identical builds differ by up to 3%. The machine was a shared Intel Xeon (Ice Lake, 2.8 GHz) under heavy load, so only
ratios can be compared between runs. Unless stated otherwise, k is 20, 16 queries wait together, and vectors have 64 dimensions.

`grains` and `arcs` were written for this work, before any tuning, to differ from `towns` and `drives`. Constants were then tuned on all four and on the cloud
with near duplicates, so their gains may be optimistic. The final runs use seeds that the tuning did not.

## Changes

| Change | Scan time saved by itself |
|---|---|
| [Loading chunks before hashing them](load-then-hash.md) | 2 to 13% |
| [One part per cluster](one-part-per-cluster.md) | 4 to 15% |
| [Half-space bounds](half-space-bounds.md) | 0 to 15% |
| [Byte codes of centroids](half-space-bounds.md) | 0 to 5% |
| [Byte codes for wide parts](wide-parts.md) | 7 to 19% |
| [Interleaved distances](interleaved-distances.md) | 2 to 8% |

## Result

Relative to the scan of 0.6.0, on one million rows, with seeds 11, 12 and 13:

| Data | Scan time | Build time | Flushes and merges | Heap before and after, bytes per row |
|---|---|---|---|---|
| `towns` | 0.65, 0.58, 0.62 | 1.3 | 1.1 to 1.2 | 12, 15 |
| `drives` | 0.69, 0.68, 0.69 | 1.4 | 1.1 to 1.2 | 10, 12 |
| `grains` | 0.62, 0.69, 0.65 | 1.5 to 1.6 | 1.1 to 1.2 | 15, 29 |
| `arcs` | 0.60, 0.70, 0.61 | 1.3 to 1.4 | 1.1 to 1.3 | 13, 20 |
| `drives` with clusters of 1,000 rows | 0.26, 0.27, 0.25 | 2.0 to 2.3 | 1.0 to 1.1 | 12, 24 |
| `blobs` | 1.01, 1.00, 0.96 | 1.3 to 1.4 | 1.0 to 1.1 | 10, 11 |
| `photos`, 184,000 rows, batches of 1, 16 and 64 | 0.86, 0.95, 0.94 | 1.5 | 1.1 | 11, 13 |
| A wide cloud with groups of near duplicates, one run | 1.01 | 1.5 | 1.1 | 11, 17 |

Files grow by at most 1%. Slower builds and more heap are the price.
An intermediate build, which repeated the neighbor graph without limit, took 0.71 and 0.85 on `photos` in batches of 1 and 64. Why the final build gains less was not isolated.

Other shapes, with one seed and 80,000 to 400,000 rows:

| Data | Dimension | k = 1 | 20 | 100 |
|---|---|---|---|---|
| `towns` | 64 | 0.64 | 0.69 | 0.80 |
| `towns` | 128 | 0.59 | 0.62 | 0.79 |
| `towns` | 768 | 0.69 | 0.75 | 0.82 |
| `drives` | 64 | 0.80 | 0.73 | 0.83 |
| `drives` | 128 | 0.82 | 0.82 | 0.88 |
| `drives` | 768 | 0.70 | 0.77 | 0.75 |
| `blobs` | 64 | **1.05** | 0.96 | 0.88 |
| `blobs` | 128 | 0.96 | 0.88 | 0.79 |

`blobs` at k = 1 is the one loss. An earlier run had 1.02.

A whole node gains much less than its scan. Two nodes of two cores ran side by side, from jars that differed only in this module, each under `coppice bench`
with one million points. The CPU time covers everything: the network, 580 writes per second, merges, and compilation in the first minutes of a JVM.

| Data, queries per second | Queries per CPU-second, before and after | Ratio | p99 in ms, before and after | Load time in s, before and after |
|---|---|---|---|---|
| `towns`, seed 11, 5,000 | 3,578, 3,980 | 1.11 | 20, 30 | 36, 39 |
| `towns`, seed 12, 5,000 | 3,750, 4,345 | 1.16 | 31, 20 | 41, 39 |
| `towns`, seed 13, 5,000 | 3,357, 3,549 | 1.06 | 11, 11 | 31, 32 |
| `grains`, seed 11, 1,500 | 921, 1,096 | 1.19 | 100, 24 | 43, 40 |

Each run checked 500 answers, and none was wrong. The highest rate of a node was not measured.

FAISS 1.15.1 (IVF with 4,096 lists, recall of at least 0.999, batches of 500) took 366 to 399 us on `towns`, 490 to 582 on `drives`, 132 to 155 on `arcs`
and 238 to 246 on `grains`. Those runs had other seeds and were not paired with the scan's, so they show only that the scan is ahead on the first three, and not ahead on `grains`.

## Roofline

A query on cold data is limited by cache misses. The loop that only loads chunks takes about 10 ns per line of 64 bytes on this machine. The counts
are from one run before centroids had byte codes. A ranked part is 4 lines, and a re-ranked row 5 with its checksum.

| Per query | `towns` | `drives` | `arcs` | `grains` |
|---|---|---|---|---|
| Parts ranked | 223 | 8 | 372 | 657 |
| Lines of codes and boxes | 1,220 | 2,050 | 300 | 7,700 |
| Rows re-ranked | 93 | 113 | 55 | 370 |
| Lines in all | 2,600 | 2,600 | 2,100 | 12,200 |
| Time of those lines, us | 26 | 26 | 21 | 122 |
| Measured with seeds 11 to 13, us | 46 to 84 | 66 to 83 | 48 to 66 | 232 to 334 |

The scan takes two to three times as long as its lines. The rest of the profile is flat: about 10% each for hashing, for scoring codes, and for the exact stage.

## What failed, and what remains

These gained nothing: growing the block limit by 4 per round, a first round of 40 blocks or a sixteenth of the part, and a lower cost of a random access in the code planner (256 bytes instead of 1,024).

| Not built | Gain |
|---|---|
| A leaner scan, with fewer rounds and less bookkeeping per block | 15 to 20%, estimated |
| A tighter bound on the code's error | 0 to 5%, measured with an unsafe build whose error term was 0.45 of the true one |
| Boxes on two levels | 3%, estimated |
| An early exit on a write buffer's last rows | 2%, estimated |
| Appending new rows to their nearest part | Unknown; [byte codes](wide-parts.md) address the same cost |
