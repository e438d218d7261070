# Scan kernel and segment design

The problem: exact top-20 over a cell is the largest cost of a query. A prototype with 8-bit codes, one PCA per cell and
heap arrays took 153 us hot and 472 us cold on an isotropic cluster of 49,152 rows, and 30 and 84 us on a 10-dimensional
sheet. Its bound was tested, not proved. Current figures are in `docs/scan-kernel.md`. The host was noisy (up to 2x between
runs), so comparisons below are fastest runs, interleaved in one process where noted.

## Chosen by analysis, not measured separately
- **Bytes first.** Cold scans are limited by bandwidth, so the code width is chosen per part and goes down to 4 bits.
- **Cauchy-Schwarz on `z.(y - Y)` instead of the triangle inequality.** The slack is `2 |z| e`, not `2 r e + e^2`: about 13
  against 15.5 on an isotropic cluster. It also does not depend on the radius, so the norm and the error become two more
  integer fields, the whole test stays in 16-bit lanes, and a score stays valid while the radius shrinks.
- **Deferred re-ranking** follows from that. With 34-byte codes 420 rows reach the float32 stage; the prototype re-ranked
  1,827 at 4 bits.
- **The residual norm is one more feature.** It excludes other sheets at the part level and needs no special case in the proof.
- **No `reduceLanes` in the build.** Its order is unspecified, so segment bytes could differ between runs of one simulator seed.

## The inner loop (ns per row, 32 rows per vector, interleaved)
| Variant | 17 words, L2 | 22 words, L2 | 6 words, L2 | 17 words, memory |
|---|---|---|---|---|
| C, constant shifts | 0.53 | | | 1.2 |
| First version: a loop over the four fields (separate, noisier run) | 1.3-1.7 | | | |
| Fields unrolled, unused fields skipped, counted loop | 0.82 | 0.79 | 0.26 | 1.19 |
| **The same as a do-while on a flag** | 0.78 | 0.77 | 0.19 | 1.20 |
| Also without bounds checks (an unbounded segment) | 0.79 | 0.75 | 0.18 | 1.21 |
| Also with aligned native scores | 0.78 | 0.76 | 0.19 | 1.23 |
| 8 blocks at a time instead of 4 | 0.73 | 0.70 | 0.16 | 1.35 |
| Constant shifts, no skipped fields | 0.71 | 0.92 | 0.26 | 1.18 |

Wrong guess: that bounds checks were the gap to C. They cost nothing, so the kernel keeps them and a bad offset cannot crash
the process. Keeping the weights in registers and looping over blocks (16 words: 0.76) reads one stream, and was 25-50%
slower from memory than four streams.

## Re-ranking (ns per row of 256 bytes, interleaved)
| Variant | Cached | From memory |
|---|---|---|
| No prefetch | 7.9 | 61.5 |
| Load the first cache line of each row beforehand | 8.7 | 67.4 |
| **Load all four lines beforehand** | 10.1 | 31.2 |

Loading two lines showed no gain in the full search, which at first looked like a TLB limit. Four lines took the fastest cold
search from 133 to 110 us on `BLOBS` and from 46 to 40 us on `SHEETS`.

## Code width
The planner's price for a re-ranked row is twice its size plus a latency term.

| Latency term, bytes | `BLOBS`: code bytes, rows re-ranked | `SHEETS` | `photos`: typical code bytes |
|---|---|---|---|
| 512 | 34, 420 | 10, 103 | 26-28 |
| **1,024** | 34-40 | 10 | 28-32 |
| 4,000 | 44, 151 | 12, 73 | 32-38 |

The times were within noise on the first two; `photos` was about 25% slower at 4,000. A 5-bit code takes no more
instructions than a 4-bit one, since a word has fewer fields, so it wins when cached and loses when bandwidth is short.

At 768 isotropic dimensions, 80% of the time went to re-ranking: the weights are small integers there, and the bound on
their rounding was as large as the quantization term. A second pass with the fractions took a cold search of 20,000 rows
from 3,048 to 1,413 us.

## Parts
- One run of 2-means left 8 overlapping sheets of 3,750 rows in mixed parts with 28-byte codes. Six restarts, keeping the
  emptiest gap, give one part per sheet and 10-byte codes.
- Queries still scanned 10,000 rows there. A few rows of other sheets had an ordinary norm but widened the range of the
  residual. Moving them to an outlier part raised the lower bound of most foreign parts from under 1 to 12 or more.
- Parts of 4,096 and 8,192 rows scanned no fewer rows of `photos` than parts of 16,384, and were no faster. 32,768 (`photos`)
  and 65,536 (`SHEETS`) were within noise, need more build memory, and no longer fit the L2 cache for a batch.

## Batches
Letting any query with a finite radius join another's part scanned 526,000 rows of `photos` per query in batches of 8,
against about 410,000 alone. Giving each query its three nearest parts first brought that to 443,000, against 442,000 alone
(measured on other queries).

## Lookups
An absent id cost about 1,400 ns over 8 segments: the probe loop mispredicts, so the cache misses were serial. A one-word
Bloom filter in front (1.6 bytes per row) took it to 310 ns, and an insert from 1,370 to 670 ns.

## Compilation
C2 spent 4.4 s on a benchmark run, 1.8 s of it on three callers into which it inlined the kernels again and again. With
`-XX:CompileCommand=dontinline` for the scan methods of `dev.coppice.index.kernel` it spent 2.7 s. `Searcher.warmUp` took 4.8
instead of 5.4 s.

## Stages
The problem: `photos` took about 1,000 us per query, 63% of it in scoring, and boxes excluded only half of the rows. A NumPy
model with exact features and the true radius gave the share of all blocks in which some row passes:

| Features scored | Boxes only | 9 | 12 | 15 | 18 | 24 | 30 |
|---|---|---|---|---|---|---|---|
| **Leading axes** | 0.48 | 0.34 | 0.24 | 0.16 | 0.10 | 0.042 | 0.019 |
| Also the norm of the remaining axes | 0.46 | 0.26 | 0.18 | 0.12 | 0.08 | 0.035 | 0.017 |

The norm is worth about three features and costs two, so stages are independent codes whose scores add. Splitting blocks
along local principal axes instead of coordinates passed 8% fewer blocks at 15 features, and 9% more at the boxes.

The host had 25 to 40 busy cores during the following. Ratios are medians of paired runs in one process, unless marked.

| Change, by itself | Effect on `photos`, 13 cells, 32 or 64 queries per batch |
|---|---|
| Stages of any length with the general kernel, and 64 queries per pass instead of 8 | 1,052 to 963 us (separate processes, fastest runs) |
| One shape of 12 features, with its multipliers in registers | 8.7 to 5.8 ns per cached block (microbenchmark) |
| One outlier part per segment, boxes on fewer axes, scattered blocks priced as random reads | 0.93 |
| At most 4 stages instead of 5 or 6 | 0.93; 3 stages were 5% slower than 4 |
| Parts of 32,768 rows instead of 16,384 | 0.95; 65,536 gave no more |
| Extracting selected scores four at a time, without a branch per bit | 1.00; 0.97 on `BLOBS` and cached `SHEETS` |

A query now scores about 15,000 blocks in the first stage, 7,200 in the second and 2,800 in the others, and re-ranks 600
rows. At 5.5 ns for a cached block and 1.5 to compact the list, that is 175 us before any cache miss or per-part work. The
first query of a batch pays 35 to 75 ns per block, as one core read only 7 to 12 GB/s. All changes together gave 0.76,
0.75, 0.70 and 0.67 at 1, 8, 16 and 32 queries per batch. One store instead of 13 cells scored as many blocks, so a better
radius from the home cell would not help.

What failed:
- Compacting the surviving blocks inside the scoring loop: 6.5 against 5.6 ns cached, and 76 against 56 from memory.
- `asSlice` per block, to save four bounds checks: no gain in the microbenchmark, and in the real scan C2 did not inline it
  and allocated every slice. An unbounded segment and shift counts in vectors (`vpsrlvw`) gained nothing.
- Reading a whole stage sequentially before a batch reads it piecemeal: 0.99 to 1.05. Wrong guess: that the scattered reads
  were limited by latency.
- Huge pages for the codes: no gain.
- Stages on isotropic data. The planner chose six, and `BLOBS` went from 129 to 210 us cold. The first stage must now hold
  40% of the variance. With variances of 1/i, six stages were 1.07 to 1.39 times slower than one.

## The shortlist
Exact distances, ids and heap updates were paid for every row that was ever among the k nearest. Keeping float32 distances
until the end pays them for k rows. Together with a one-pass search for the first threshold and a sorted collector, that
gave 0.86 at k = 1,000, 0.83 at 16 dimensions and 0.91 on `SHEETS`, cached, and nothing on `BLOBS`. Those ratios include the
row checksums, about 70 ns per result, which are affordable only on the final rows.

## Probes
Rows written as small perturbations of a few thousand points have near duplicates. Probes taken from them saw a tiny radius,
so the planner chose 31 to 35 axes for isotropic data, and queries re-ranked much of the cell. Mixing half of the probes with
another row took a scan of 130,000 such rows from 1,861 to 587 us. The first version took a mixture's two parents for its
neighbors, which made parts of 2,500 rows 1.2 times slower; the radius now holds a dozen rows. At 768
dimensions a cluster spans seven parts, and a dozen per part made scans 20% slower, so the number falls with the part size.

## Merging under writes
A searched store merged as eagerly at ten writes per scan as at one. Scaling the merge ratio by scans per write took the
rewrites per row from 7.0 to 3.3, for 4.5 instead of 2.2 segments on average (100,000 rows, ten writes per scan).

The resulting policy:

| State of the store | Flushes at | Merges a segment that is at most | Compacts at |
|---|---|---|---|
| Only written to, or an ID shard's | 4,096 rows | 1/7 of all smaller ones | 50% deleted |
| Being searched | 128 rows, once scanning them has cost as much as a flush | 0.4 to 3 times all smaller ones: the scans per write | 25% deleted |
| Idle | 128 rows | 8 times all smaller ones (1/7 in an ID shard) | 20% deleted |

## Warming up only the kernels
Synthetic builds and searches took 4.7 to 6 s on one core, and compiled the scan with a profile that real queries refuted.

| Warm-up | Seconds |
|---|---|
| Each kernel until it allocates nothing | 2.9 |
| Also `CompileThresholdScaling` 0.05 for the kernels | 1.7 |
| **Also 2,048 further calls per kernel, to provoke deoptimizations** | 2.1 |

C2's profiled loop predicates discarded `scoreBoxes` and `combineRows` four times after warm-up. With
`-XX:-UseProfiledLoopPredicate`, and loop conditions that need no overflow check, three runs of 23,000 searches discarded no kernel.

## Verifying what a scan reads
Damage to the codes of an open file could hide a row until the scrubber reached the file. A stored checksum per row and stage
would add a fifth to a short stage, and a private copy of the codes takes 44 bytes per row that cannot be evicted. Sums on the
heap take 5 bytes per row and no new format.

- Plain sums of words cost 4 to 9% in paired runs on a busy host with the JVM options of a node. On a quieter one, with default
  options, `BLOBS` lost about 20%, and `photos` 12 to 44% together with the next change.
- Plain sums were wrong: two blocks that changed places passed, and a fault test got two wrong answers. Words are now XORed
  with salts of their chunk and index.
- Short stages are verified once per batch, in the loop that loads them, instead of once per query.

| Time relative to no verification; paired runs on a busy host | Salts in every kernel | **Short stages once per batch** |
|---|---|---|
| `BLOBS`, hot and cold | 1.08, 1.16 | the same code |
| `SHEETS`, hot, cold and 8 per batch | 1.15, 0.97, 0.95 | 1.09, 0.92, 0.90 |
| `photos`, 3 and 10 per batch | 1.03, 1.00 | 0.93, 0.93 |

The last two rows include the early loads of the next section.

## Memory latency on `photos`
In C, one core of a busy host read a block of 320 bytes in 32 to 52 ns sequentially, and in 78 to 150 ns at densities of 55% or
less. Huge pages changed little. A prefetch instruction gave 40 to 100 ns, but Java has none. Paired runs at 3 to 10 queries per batch:

| Change, by itself | Time |
|---|---|
| Touch all five lines of the needed blocks before scoring them | 0.85 to 1.00; `SHEETS` 0.91 to 0.97 cold and 1.05 hot |
| Read a stage whole when the batch needs each block 1.2 times | 0.90 to 0.99 |
| **Both** | 0.83 to 0.97 |
| Touch only three lines | 1.21 |
| Stages for more parts | 1.01 |

Axes from 4,096 samples instead of 768 scored as many blocks. In a NumPy model, the triangle inequality in place of Cauchy-Schwarz
passed 2% fewer blocks, and 16 features of 4 bits per stage passed 20% fewer but doubled the re-ranked rows. Even at 64 queries
per batch a search took 560 to 860 us, so deeper batches cannot reach four times FAISS flat search.

## Other shapes, in release 0.2.0
One thread on a shared AMD EPYC (Zen 5, 2.6 GHz) virtual machine, Temurin 25, files mapped from the page cache. A time covers
all six filters, with k = 20 and 64 dimensions unless stated, and is the median of 7 to 91 runs of 256 queries, in
microseconds per query. In parentheses is the `baseline` commit, run at the same time on another core. **Other load on the
host changes times by up to a factor of 2**, so compare within a cell of the table, and take 15% as noise. *Hot* repeats one
cell; *cold* picks one of 40 cells of 50,000 rows at random.

| Store | Rows scanned | Hot | Cold | Cold, 8 per batch |
|---|---|---|---|---|
| `BLOBS`: one isotropic cluster | 50,000 | 56 (70) | 94 (113) | 63 (81) |
| `SHEETS`: one 10-dimensional sheet, like `drives`; fastest runs | 12,600 | 18 (21) | 35 (37) | 24 (28) |
| `BLOBS`, 40 clusters in 100,000 rows, 20 cells | 2,600 | 13 (15) | 18 (20) | 17 (19) |
| `BLOBS`, k = 1 | 50,000 | 46 (45) | 81 (75) | 51 (49) |
| `BLOBS`, k = 1,000 | 50,000 | 400 (531) | 543 (593) | 483 (598) |
| `BLOBS`, 16 dimensions | 45,000 | 26 (29) | 51 (55) | 31 (36) |
| `BLOBS`, 768 dimensions, 20,000 rows, 3 cells; busy host | 20,000 | 1,492 (2,184) | 1,719 (2,384) | 867 (1,374) |
| `SHEETS`, 768 dimensions, 20,000 rows, 6 cells | 12,200 | 45 (59) | 50 (63) | 51 (65) |
| `BLOBS`, 90% deleted and not yet compacted | 50,000 | 60 (81) | 140 (126) | 74 (93) |
| `BLOBS` after 3,000 more writes under queries | 53,000 | 65 (79) | 120 (138) | 74 (97) |
| `BLOBS`, `-XX:UseAVX=2` | 50,000 | 103 (103) | 160 (147) | 111 (111) |
| `SHEETS`, `-XX:UseAVX=2` | 12,500 | 29 (32) | 72 (75) | 45 (50) |

| Roofline of `BLOBS` | Limit, measured in C | Filter 4 alone | Whole search |
|---|---|---|---|
| Cached: the same instructions from a C compiler | 0.53 ns per row | 0.77 (69%) | 1.12 (47%) |
| From memory: 34-byte codes at the read bandwidth of one core | 1.1 ns per row | 1.20 (92%) | 1.87 (59%) |

## Two queries per read
See [shared passes](shared-passes.md).

## A rerun on a busy machine

Commit 69b3005 with seed 83, while fault tests used the other cores (load average up to 100): `blobs` 1,632, 1,787 and 1,256 queries/s per core,
and `drives` 7,340 and 5,409. Commit 958a18d, which lacks the salts, gave 1,820 on `blobs` beside the third run. These runs do not separate the
cost of the salts from the load; a quiet alternating comparison is still needed.

## Many clusters of unequal size
On `towns` a query scored 13,300 rows and re-ranked 340. Counters per part showed parts of 16,000 rows that mixed dozens of clusters
and had 66-byte codes, and parts of 300 rows whose radius one outlier had raised to 600. Among many clusters no hyperplane has an
empty gap, and small groups were never cleared of outliers.

The partitioner now first looks for balls around sampled rows with an empty shell, in a histogram of distances, and filters the
outliers of every group around a trimmed mean. The two were not measured apart. Together: 3,400 rows scored, 100 re-ranked, and 0.45
to 0.50 of the time in paired runs. The other data sets did not change.

## Ties and distant queries
- Every copy of a vector took the exact distance and a checksum. Groups of 96 or more are now parts in id order, of which a scan reads k
  rows. A test checks that 20,000 copies cost fewer than 1,000 rows; the time was not measured.
- With a component of 1e6, rounding errors exceeded the extent of a part, so every row reached filter 6: 198 ms per query on `towns`.
  Contracting the query toward the centroid gives 3.7 ms. About 7,000 rows still need the exact distance, because float32 cannot order
  them. Flushing the shortlist earlier gained nothing.
- Merging results into a sorted array took time quadratic in k. The collector now becomes a heap at the first offer out of order.

## Verification and the kernel, in paired runs
Separate processes differed by up to 2x on every machine available, so these are median ratios to release 0.3.0, with all builds loaded
into one process and run alternately, at batches of 1 and 8. Identical builds differed by up to 7%.

| Change, by itself after the first row | `blobs` | `drives` | `tiles` | `whitened` |
|---|---|---|---|---|
| **Blocks are dropped inside the short kernel** (with the new partitioner) | 1.02, 1.03 | 1.01, 0.99 | 0.91, 1.00 | 0.95, 0.91 |
| No verification at all, as a limit | 0.93, 0.93 | 0.91, 0.90 | 0.87, 1.03 | 1.01, 0.94 |
| Long stages verified once per batch, by a branch in the kernel | 1.22, 1.17 | 1.03, 1.00 | 0.97, 1.02 | 1.06, 0.96 |
| Streaming a stage from 2.5 reads per block instead of 1.2 | 1.01, 1.03 | 1.01, 0.98 | 1.00, 1.04 | 1.06, 0.90 |
| Stages from 28% of the variance instead of 40% | 1.01, 1.02 | 1.02, 0.99 | 1.00, 1.05 | 1.01, 0.88 |
| Shorter codes: a latency term of 300 bytes | 1.12, 1.11 | 1.00, 0.99 | 0.97, 1.01 | 1.02, 0.88 |
| Axes from 3,000 samples and 6 iterations | 1.05, 1.01 | 0.99, 0.99 | 0.93, 1.00 | 0.95, 0.89 |
| Parts of 12,000 rows | 1.10, 1.05 | 1.08, 1.10 | 1.21, 1.24 | slower |

Verifying 2, 4 or 8 interleaved streams changed `tiles` by 3% at most, and touching one line of each block first cost 28 to 36%.

So verification costs 7 to 10% on clustered data and nothing measurable where little prunes: there the pass that verifies is also the one
that waits for memory. No exact way was found to win it back. The short kernel is 37 vector instructions per block, 19 cycles on Zen 4,
and takes about 25. On `tiles`, 7,100 blocks pass the boxes and only about 1,500 the first stage, but a convex bound on 32 rows in 12
dimensions is two to three times wider than their extent along one direction, so better boxes are not in reach either.

One process measured `photos` at 1.14 to 1.27 in all batch sizes; six others gave 0.90 to 1.09. The cause was not found.

## A write burst on one cell
One store ran one task at a time. With a tenth of a core, a merge of 100,000 rows took seconds, and meanwhile every scan read the growing
buffer at 10 to 20 ns per row. `WriteBurstBenchmark` reproduces that with 5,000 writes/s and 3,000 queries/s.

- Flushes and small merges now run beside a large merge.
- The merge ratio is the scans per write instead of three times that. Rewrites per row: 4.2 to 5.3 with the old factor, 3.1 to 3.5 with
  1, and 2.9 to 3.2 with 0.5. Flushing four times less often saved 0.3 rewrites and made scans slower.
- Buffers are scanned a chunk at a time, the axes come from the scatter matrix, and narrow projections use two accumulators. These were
  not timed alone.
- Cells always build codes, so that queries after an import do not scan raw rows.

| Median of 9 runs on Zen 5: release 0.3.0, **now** | `drives` | `towns` |
|---|---|---|
| Maintenance per write, us | 12.5, **10.4** | 15.8, **10.2** |
| Scan during the burst, us | 65, **61** | 192, **97** |
| Scan in the worst second, us | 145, **76** | 388, **146** |
| The same in the worst run | 702, **101** | 1,631, **309** |
| Scan after the burst, when merged, us | 48, **44** | 63, **55** |

Rows scored per query still grow 1.5 to 2.7 times on `drives`, and stay there once the cell is merged: the burst makes the hot region 15
times denser. Encoding each row on arrival with the model of an existing part was not built. Rows outside that model's ranges would need a
second path, and the buffer was only a fifth of a scan once flushes were prompt.

## Release 0.4.0

CPU microseconds per query for all cells that it needs, with k = 20 and one million rows (`photos`: 845,000) in cells of up to
110,000. A batch is the queries that a node has waiting, for any cell. Each figure is the fastest of several runs of 0.4.0 on one
vCPU of a shared AMD EPYC (Zen 4) machine with the JVM options of a node; other load on the host can double it.

| [Data](../docs/benchmarks.md#data) | Cells | Rows scored | Batch of 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|---|---|
| `towns` | 2.2 | 3,400 | 23 | 22 | 23 | 22 | 23 | 22 |
| `drives` | 2.4 | 11,600 | 26 | 25 | 25 | 25 | 25 | 25 |
| `blobs` | 2.2 | 47,000 | 100 | 98 | 96 | 97 | 96 | 98 |
| `tiles` | 7.3 | 249,000 | 315 | 324 | 286 | 273 | 260 | 227 |
| `photos` | 9.8 | 452,000 | 634 | 583 | 558 | 501 | 472 | 387 |
| `whitened` | 15.7 | 860,000 | 1,449 | 1,227 | 1,082 | 918 | 815 | 711 |

The checksums of 0.6.0 [add 30 to 40%](segment-damage-hides-point.md) to these times. On `towns`, k = 10,000 takes 12 ms, and a query with a component of 1e6 takes 4 ms.
In 0.5.0, batches of 16 on `blobs` take 10% less, and flushes and merges cost a hot cell's replica [about 7 us](hot-writes.md#buffered-rows-that-prune) per write.
