# Lookup tables

## Problem

On learned embeddings a query scores hundreds of thousands of rows. In batches of 32 on `photos`, the 16-bit kernels took 38% of a scan, hashing 13% and waiting for the codes 19%.
On clustered data, each scored part also needed integer weights and a chain of small objects.

A stand-alone prototype with trained 6-bit product quantizers had gained nothing for one query on an Intel Ice Lake, and 1.4 to 1.5 times for 16. It was measured again on an AMD Zen 5.

## Method

The [usual one](cheap-queries.md#method), on one vCPU of a Zen 5 at 2.7 GHz whose other 31 vCPUs were overloaded. Equal runs differed by up to 1.7 times, so only the ratios of builds in one process count.
Those differed by up to 5% for equal builds, and the first build's time per row was up to 10% too high. A dependent load took 250 to 290 ns, and overlapped ones 4 to 6 ns per cache line.

## Options

| `photos`, us per query; one unpaired run each | Batch of 1 | 16 | 64 | Build, us per row |
|---|---|---|---|---|
| The index before | 1,560 | 940 | 612 | 5.1 |
| The prototype, which has no cells, writes or checksums | 1,367 | 379 | 315 | 14.4 |

| Option | Why it was or was not chosen |
|---|---|
| A better batched integer kernel | Not built. It needs 74 vector operations for 12 features of 64 rows, or 56 with shared shifts, against 24 for tables. With loads and hashing unchanged, that gains about 10%. [Earlier trials](shared-passes.md#the-kernel) agree. |
| Tables over the codes in the file | Not built. They need no memory, but keep the hashing: an estimated 0.75 to 0.8 of the time. |
| The prototype's trained codes | They triple the build, pass 2,800 rows per query, and so need a second code of 64 bytes per row. |
| **Six bits per feature without training, four features in three bytes, on the heap** | A query reads about as many lines as with trained codes, and re-ranks 380 rows, so it needs no second code. A table costs 35 operations. The same scanner serves small parts. |

AVX2 has no 64-entry shuffle, so those processors keep the other codes. So do isotropic parts, where the prototype lost, and which have no axes.
The codes are stored in the file, so that opening copies them instead of projecting every row.

A query without a radius scores its nearest blocks at a guessed one, and re-ranks the best k + 1 rows. Eight-bit sums need that, because their unit must follow the radius.

## Steps

Time relative to the build before all of these:

| Build | `photos`, 16 | `drives` | `arcs` |
|---|---|---|---|
| Tables of distances to a level, with the part's largest error added to the radius | 0.62 | 0.77 | 0.99 |
| That and [one pass over a row](row-checksums.md) | | 0.76 | |
| **Tables of distances to an interval,** levels clipped at three deviations, a leaner loop, vectorized exact distances | 0.53 | 0.66 | |

An interval needs no error term, and its outer levels can be unbounded, so heavy tails do not coarsen the steps.

| Kernel, ns per block and query; cached | 1 query per block | 4 to 5 | 16 |
|---|---|---|---|
| First version: four arrays, and compaction in the loop | 31 | 14 | 15 |
| **One array for tables and scores** | 19 to 21 | 6 to 7 | 5 to 6 |
| Tables in registers, one query at a time | 9 to 10 | 10 to 14 | 11 to 13 |
| The inner loop in C | | | 5.2 to 6.5 |

The limit is one shuffle per cycle, or 4.4 ns. Aligned tables gained nothing in C. A second kernel for single queries would save about 6% on `drives`, and was not built.

## Result

How many times as fast as the scan of 0.6.0 (0863dcd5), and in parentheses as the build before. One million rows, seed 41, which the tuning did not use, and medians of three rounds.

| Data | Batch of 1 | 16 | 64 | Heap before and after, bytes per row |
|---|---|---|---|---|
| `tiles` | 2.4 (1.7) | 2.1 (1.7) | 1.9 (1.6) | 14, 51 |
| `photos` | 2.4 (1.8) | 2.1 (1.9) | 1.9 (1.9) | 15, 52 |
| `whitened` | 2.0 (1.8) | 2.2 (1.9) | 1.9 (1.7) | 14, 51 |
| `drives` | | 2.2 (1.6) | | 12, 22 |
| `towns` | | 2.2 (1.4) | | 18, 39 |
| `arcs` | | 1.8 (1.25) | | 20, 38 |
| `grains` | | 3.6 (1.2) | | 29, 45 |
| `drives`, clusters of 1,000 | | 5.3 (1.3) | | 18, 29 |
| `towns`, clusters of 1,000 | | 2.2 (1.3) | | 20, 38 |
| `blobs` | | 1.2 (1.07) | | 11, 11 |

The aim of 2.5 on learned data is missed. Files grow by 3 to 11%, and builds take up to 15% longer. The lookup kernels take 1.5 of the 7 s that a busy one-core node needs for its warm-up.

Other shapes, on 60,000 to 500,000 rows, as time relative to the build before:

| Case | k = 1 | 20 | 100 |
|---|---|---|---|
| `towns`, 128 dimensions | 0.78 | 0.84 | 1.00 |
| `towns`, 768 dimensions | 0.91 | 1.00 | 1.00 |
| `drives` | 0.80 | | 0.71 |
| `blobs` | 1.01 | 0.98 | 0.92 |
| With AVX2: `drives`, `grains`, `tiles` | | 0.94, 0.91, 1.03 | |

In `WriteBurstBenchmark` on `drives`, a scan during the burst takes 48 to 50 us instead of 65 to 68. That is 1.2 to 1.8 times the merged store, which gained more.
A quarter of it goes to buffered rows. Builds still take 12 us per write.

## Roofline

A query of `photos` scores 13,200 pairs of a block and a stage, which is 58 us of shuffles. Among 32 queries it reads 21,500 lines of codes and 2,700 of rows, or about 120 us. It took 350 to 460 us.
A query of `drives` reads about 2,600 lines, or 13 us, and takes 29.

## Batches on a node

One saturated one-core node with `tiles` had only 3 to 5 scans per pass, and answered 1,400 to 2,300 queries/s.

The first guess was that the queries fell into two cost classes, and that passes should take the scans of both. That changed nothing, since all credits had the second class.
Logging showed a reported delay of 12.6 ms at a queue delay of 3.1, because each of a query's two rounds adds the delay of the socket and the turn.
In the seconds in which the delay reached 18 ms, passes had 8.5 scans and the node answered 3,000 queries/s.

The target delay was 14 ms plus ten queries, which shrank as the scans became cheaper. It now adds 32 queries for credits above the cheapest class.
At 2,000 queries/s, alternating in one process with a slightly different form of that rule, the p99 was 32, 36 and 70 ms with it and 1,958, 301 and 224 ms without.
The saturated rate did not change, because an overload restores the short target. Cheap queries keep their queue and their target.

One node with `tiles` and 580 writes/s then alternated three times with one of release 0.6.0, in rising steps of 3 s. The best steps answered 1,922, 2,270 and 2,617 queries/s, against 950, 942 and 966.
On the overloaded machine neither kept a p99 of 25 ms, even at half of those rates. FAISS 1.7.4 flat search in batches of 500 took 2.9 to 3.7 ms per query there.
Clusters of several nodes, and nodes with `photos` or `whitened`, were not measured.

## What failed

| Trial | Result |
|---|---|
| `Integer.toUnsignedLong` at the end of the kernel | C2 had stopped inlining, so each block paid for a call. |
| A kernel without a loop, which returned one mask | It allocated that mask. Each kernel now has its loop. |
| The other codes for parts whose plan has 8-bit fields | 4 to 8% slower |
| Lookup codes instead of byte codes for wide parts of over 384 rows | No gain |
| No early loads in the first stage | Up to 4% faster on `tiles`, and 2% slower on `drives` |
| Masking the levels once per block | No gain |
| Early loads of vectors in a build, and neighbor lists without branches | No gain beyond the order of the builds |
