# Estimating the cost of a query from a sample

## Problem

On learned embeddings no exact method reaches the user's load, and users learned that only after loading their data. An estimate must tell such data from clustered data,
from a sample that is 30 to 60,000 times smaller than the data.

## Options

The sets had 4 million points and samples of 125,000, with seed 1; `tiles` had 1 million and 31,250. *Actual* is the count of the real tree and index at the full size, in process.
For `tiles` and `whitened` it is that of an earlier instrumented build.

| Vectors per query | Actual | Power law of the real index | Points within 2.3 radii: one dimension for all queries | **The same, a dimension per query** |
|---|---|---|---|---|
| `arcs` | 2,000 | 3,900 | 370 | 6,900 |
| `blobs` | 86,000 | 87,000 | 82,000 | 82,000 |
| `drives` | 20,000 | 36,000 | 16,000 | 18,000 |
| `grains` | 14,000 | 31,000 | 280 | 72,000 |
| `towns` | 32,000 | 17,000 | 17,000 | 35,000 |
| `tiles` | 238,000 | Not run | 132,000 | 198,000 |
| `whitened` | 848,000 | Not run | 642,000 | 624,000 |
| `drives`, 1 billion, from 1 million | Unknown then | 1,700,000 (130,000 to 210 million) | 2,800 | 81,000 |

**The power law was built first, and failed.** It built the real index on 1/16, 1/4 and all of the sample, and extrapolated the scanned rows. The index prunes only once a cluster
has enough points for a part of its own, so the counts were not even monotonic: `arcs` had 6,900, 9,200 and 3,900, and a billion `drives` points 4,900, 104,000 and 166,000.
It was within a factor of 2.3 at 32 times the sample, but its range at 1,000 times spanned three orders of magnitude. Its time per row, from such small indexes, made the scans 2 to 8 times too slow.

**Counting points does not depend on the index's resolution.** The radius at the full size follows from the local dimension, by Hill's estimator on a query's 10 nearest sampled points.
On `tiles` it predicted 94,000 points within two radii, where 92,000 had been counted. One dimension for all queries missed the few wide queries that make the mean.
Five and twenty neighbors gave the same within 30% at 32 times the sample; at 1,000 times they gave 234,000 and 132,000, which is one reason for the wide range.

The factor 2.25 fits these sets, and is not derived. The index excludes small anisotropic clusters better than a ball does, so `grains` and `arcs` are overestimated.

**Cells** are counted in a tree that the import's planner makes for the full size. A sample plans at most one cell per 100 points; beyond that the count is extrapolated from two smaller trees.
With the first design's radii, that gave 27.5 cells for a billion `drives` points, where 0.5.0 had measured 25.

## Check

[The manual](../docs/estimate.md#accuracy) compares the estimate with real clusters, at another size and seed. The constants for the CPU time came from earlier benchmarks, and were not changed afterwards.
The six runs on one machine, whose other cores were busy, took 1.2 to 1.6 times the expected time.
At a billion points the CPU time was near, but partly by luck: the estimate had 11 times the vectors and twice the cells, and too little for the messages. Its sample has 50 points per cluster.
