# Small clusters, outliers and write buffers

## Problem

On `grains`, which has many small clusters with heavy tails, FAISS IVF answered 4 to 6 times as many queries. Timers around each step of the scan showed why.
Of 275 us, 71 went to parts of over 10,000 rows that mixed many clusters, and 57 to byte codes. Two thirds of the time was spent outside the home cell.

The first guess was that a poor radius from the home cell was the cause. Giving those queries twice their true squared radius saved only a quarter, so the index had to change.

The [method](cheap-queries.md#method) is the usual one. Ablations are single runs on a loaded machine, in which equal builds differed by up to 8%.
A further generator, written for this work and not kept, had topics of small clusters with Laplace noise, unit vectors and 2% background. It is called `topics` here.

## Changes

| Change | Scan time without it: `grains` | `towns` | `arcs` | `topics` |
|---|---|---|---|---|
| Partitioning | 1.06 | 1.13 | 1.13 | 1.02 |
| Axes for small parts | 1.12 | 1.09 | 1.06 | 1.01 |
| Later flushes, which halve the time of builds | 1.02 | 1.03 | 1.02 | 0.99 |

The staged byte codes were not measured by themselves. Together with the first version of the partitioning they gave 0.65 on `grains`, 0.85 on `topics` and 0.93 on `towns`.

### Partitioning

Outliers and thinly sampled clusters form one component of the neighbor graph. It overlaps every cluster, so it was merged with them. Now two components
of very different density merge only if they are concentric. A graph also sampled 5% at every level, so it never found a cluster of under 80 rows.
Where a sample resolves nothing, or leaves most rows in one group, a denser one follows.

A dense sample for every group made builds up to twice as slow. Taking it only when needed, and multiplying four rows at a time, made them as fast as before.
The share of rows with a short first edge and a long third one did not tell mixtures from single clusters.

### Axes for small parts

A part gets axes from 96 rows on instead of 256, with 8 rows per axis instead of 16. A projection excludes it for a distant query in about 1 us, and scoring it takes 2.5.

### Byte codes

[Byte codes](wide-parts.md) covered 64 rows each, and tested after 16 components. They now cover a whole part, order the components by variance, and drop 16 rows after each 8 components.
Their estimates also order the candidates. That seemed to make them fit for any radius, but `blobs` became 14% slower, because they pass most rows of an isotropic cluster around the query.
A part of over 192 rows therefore still uses its other codes for such a query.

### Write buffers

A buffer's codes cover groups of 16 to 512 rows, so at most 15 rows have none. A distant buffered row then costs about as much as one in a small segment, and
a searched store lets its buffer grow 2.8 times as large. Appending rows to their nearest part was not built, because buffers and small segments together take only 2 to 5 us of a query.

`WriteBurstBenchmark` on `drives`, with 5,000 writes and 3,000 queries per second, two hotspots, two alternating runs:

| | Before | After |
|---|---|---|
| Builds, us per write | 25 to 29 | 13 to 19 |
| Tasks in 14 s | 72 | 27 |
| Scan time, relative to that after the last merge | 1.04 to 1.53 | 1.11 to 1.50 |

The aim of 1.2 is not met. Against the time before the burst, scans take 2 to 3.7 times as long. Most of that remains after the merge, because the writes make the hotspot 15 times as dense.

### Cells without a neighbor

`Searcher.mayHaveRowWithin` runs the filters whose data is on the heap. On 40 stores of two overlapping 10-dimensional clusters each, with up to 2,000 recent writes,
it rejected all of 80,000 pairs of a store and a query from another cluster, in 1.7 to 1.9 us each. A search took 2.2 us. In a cell of 200 parts, ranking them takes 3 to 4 us alone.

## Result

Scan time relative to 0863dcd5, which is the scan of 0.6.0 with the present interface, on one million rows, with seeds 21, 22 and 23, which the tuning did not use:

| Data | Before | After | With AVX2, before and after; seed 21 | Heap before and after, bytes per row |
|---|---|---|---|---|
| `grains` | 0.60, 0.51, 0.46 | **0.37, 0.38, 0.35** | 0.51, 0.33 | 30, 30 |
| `towns` | 0.72, 0.67, 0.57 | 0.66, 0.66, **0.61** | 0.79, 0.72 | 16, 19 |
| `drives` | 0.69, 0.74, 0.68 | 0.67, 0.71, 0.68 | 0.77, 0.73 | 11, 12 |
| `arcs` | 0.73, 0.74, 0.67 | 0.71, 0.71, **0.69** | | 19, 20 |
| `drives` with clusters of 1,000 rows | 0.27, 0.28, 0.28 | 0.22, 0.25, 0.25 | | 25, 18 |
| `towns` with clusters of 1,000 rows; seed 21 | 0.70 | 0.63 | | 18, 21 |
| `blobs`, k = 1, 20 and 100; seed 21 | 1.00, 0.93, 0.85 | 0.94, 0.90, 0.83 | | 12, 12 |

`towns` and `arcs` lose with seed 23. Large builds take 0.84 to 1.06 times as long as before, and the flushes and merges of steady writes 0.55 to 0.89 times. Files do not grow.
A build before the last fix of the byte codes took 0.88 to 1.03 of the earlier time on `towns` with 128 and 768 dimensions and k = 1, 20 and 100. On `photos` it took 0.98 and 1.16, in two runs.

## Roofline

On `drives` a query reads about 2,300 cache lines, and the loop that loads them takes a third of its time. The scan is thus still three times above that limit.
Kernels on cached data reached about 2 vector operations per ns, so the rest is mostly instructions, and no other method takes more than a tenth.

## What failed, and what remains

| Trial | Result |
|---|---|
| Half-spaces of four pivots instead of one | 4% fewer rows on `grains`, and 9% more time in a rough version |
| Loading the next chunks inside the hashing loop | 3 to 8% slower |
| A kernel for all stages of four blocks of centroids | Within 10% of the staged kernel |
| A helper method that fuses a product where the processor can | C2 did not inline it into a long kernel, which became 7 times slower. |
| Outliers from 1.8 instead of 2.5 times the 90th percentile; a third of the memory for byte codes | 3% and 13% slower on `grains` |
| A higher price of re-ranking in the code planner; smaller rounds of blocks | No gain |
| Ids on the heap, so that a result needs no key and no CRC from the file | 5 to 16% faster on small clusters, together with a faster sort, for 8 bytes per row. Not kept: a search would no longer notice a damaged key, although its answer would be right. |
| A hash of each key on the heap, instead of the CRC of the row | About 4% faster, for 8 bytes per row. Not kept. |

| Not built | Estimated gain |
|---|---|
| Storing the norm of the decoded row, so that the code's error is weighted by the radius instead of the query's norm | Half the re-ranked rows of `drives`, and 9% of its time |
| Ordering a small part's rows by their norm, so that a distant query reads only the first | 7% on `grains` |
| Ranking the parts by a quarter of their components first | 4% |
