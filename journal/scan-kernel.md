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

## Not tried
- A short first-stage code for `photos`, where scoring is 63% of the time and boxes exclude half of the rows.
- Sharing the shifts between queries in registers: at most 27% of the kernel's instructions.
- A cheaper collector for k = 1,000, where the heap and the id set take a quarter of the time.
