# The cover tree

## Problem

The tree was a list of ordered balls, or a flat Voronoi partition where those overlapped. It had no levels and no separation, its
quality depended on arrival order, and a Voronoi root cuts every cluster that arrives later. At 60,000 clusters the bulk planner
failed: 487 cells per query on `blobs` (30M points, cells of 1,500), and no result within 20 minutes on `drives`.

All figures are from `TreeBenchmark`, one seed unless stated, on busy machines. Seeds alone move drifting `drives` from 1.9 to 3.2.

## The predicate

| Option | Result |
|---|---|
| Ordered balls with level radii | Rejected by reasoning: the first ball captures its neighbors' points, so there is no nearest-ancestor rule. |
| Nearest center, then one ball per child | Rejected by reasoning: a new cluster falls into dozens of remainders. |
| Nearest center if within its radius, else one remainder | Rejected by reasoning: every query that crosses a bisector visits the remainder. |
| Nearest of the balls that contain the vector | Chosen. It has the remainder of ordered balls, so chains, collapses and drops still work, and one stored flag distinguishes it. |

A bisector with a ball of at least the same radius always prunes; one with a smaller ball prunes only inside that ball.

## Result

Over 25 cases (the table below), the geometric mean of cells visited is 0.95 of that of 0.3.0. The best case is
0.64 and the worst 1.10. That includes the changes to cluster finding, which ordered balls now get too. The cover tree is the default.

| Change | Case | Without | With |
|---|---|---|---|
| Cover nodes, first version | `drives` 1,250, random order | 2.11 | 1.59 |
| A ball takes the level of a sibling up to 1.5 times as large | `drives` 1,250, drifting | 3.11, p99 30 | 2.19, p99 12 |
| 8 levels per doubling instead of 4 | `blobs` 1,250, random order | 1.12 | 1.03 |
| 1,024 balls per split instead of 256 | `drives` 1,250, random order | 1.73 | 1.63 |
| No centers for clusters that only visit a ball | `drives` 1,250, bulk | 1.85, 2,144 nodes | 1.65, 994 nodes |
| Parents only if crossings cost less than the routing that they save | The same | 2.32, 6 us | 1.65, 13 us |
| Duplicates do not make their cluster background (with later changes) | `towns` 1M, bulk | 1.35 | 1.14 |

Uniting parents that queries cross failed: a united parent has a more central mean, is crossed more, and ends by taking all.
A nesting ratio of 0.85 instead of 0.5, 15% larger balls, and five times the sample gained little or lost. On `drives` at 200M
points, 16 bisectors instead of 4, a wider level raise and 32 visits per probe all left 11.6 cells: the queries do cross those bisectors.

Mean cells of a top-20 query over two seeds; in parentheses, with the planner of 0.3.0:

| Data | Points | Cluster size | Cell size | Bulk import | Random order | Drifting order | Routing |
|---|---|---|---|---|---|---|---|
| `towns` | 1M | 1,500 | 130,000 | 1.08 (1.44) | 1.00 (1.01) | 1.09 (1.08) | 1 us |
| `towns` | 1.25M | 375 | 32,500 | 1.38 (1.40) | 1.27 (1.27) | 1.83 (1.90) | 3 us |
| `blobs` | 1.25M | 12,500 | 32,500 | 1.25 (1.25) | 1.27 (1.24) | 1.25 (1.25) | 2 us |
| `blobs` | 1.25M | 1,250 | 32,500 | 1.00 (1.00) | 1.02 (1.02) | 1.04 (1.02) | 1 us |
| `drives` | 1.25M | 12,500 | 32,500 | 1.33 (1.36) | 1.30 (1.38) | 2.47 (2.57) | 2 us |
| `drives` | 1.25M | 1,250 | 32,500 | 1.71 (2.49) | 1.60 (2.51) | 2.57 (2.34) | 9 us |
| `tiles`, one seed | 800,000 | | 32,500 | 18.1 (19.4) | 18.6 (18.7) | | 5 us |
| `photos`, one seed | 800,000 | | 32,500 | 34.2 (32.2) | 27.4 (26.9) | | 7 us |
| `towns` | 50M | 1,500 | 130,000 | 1.67 (1.81) | | | 4 us |
| `blobs` | 50M | 50,000 | 130,000 | 1.39 (1.39) | | | 1 us |
| `drives` | 50M | 50,000 | 130,000 | 2.31 (2.54) | | | 3 us |

## Finding clusters

| Change | Reason and result |
|---|---|
| Random projection trees instead of pivot buckets | O(n log n), so 4 million rows are affordable. Equal on small data; with the cover tree and that sample, `blobs` at 3 billion points visits 1.33 cells. |
| Communities instead of connected components | At 22 sampled points per cluster, single edges chained `drives` scenes together, and 50M points in 10,000 clusters did not plan in 3 minutes. Now 9,017 clusters are found. |
| Fringes join a community 10 times as large | Communities alone broke `tiles` into 3,063 nodes and took routing from 8 to 105 us. One round gave 695 nodes, and three 171. |
| Probe radii scaled by sampling rate and intrinsic dimension; at most 8 visits per probe (measured together) | That plan fell from 43 to 14 s, and `drives` at 3 billion no longer ran out of a 9 GB heap. |

## Routing time

The Vector API takes a distance by row in 6 ns, where it is present. Loops of variable length took 9 to 14 ns, so the kernel has a
fixed block of 64. With recent anchors first, 60,000 ideal `blobs` balls route in 9 us, against 34 to 40. Recent anchors
hid nearer overlapping balls, and only 10% of a client's guesses were right, so they are kept only where one ball contains the
vector. On `towns` 1M, routing fell from about 5 to 1 us; at 60,000 clusters from a mean of 81 to 19 us. Not tried: 8-bit centers for
the 1.2 ms scan, which memory bandwidth limits.

## Ancestors in replicas

Sharing decoded records would fix the heap but not checkpoints, snapshots or handoffs. References by hash would make applying an
entry wait for a fetch. Instead a cell keeps only the centers that lead to its leaves, which is all that it needs to classify its
points, and one cell per node keeps the record. The simulator's tests also passed with no copies at all (a budget of 0).

## Rebuilds

A rebuild that only removed nodes once collected 11 cells into one for no gain. The criterion is now query cost, with a leaf at 2%
of a cell. A required gain of 12% instead of 25% gave 2.30 instead of 2.42 cells on drifting `drives` (3 seeds; 0.3.0: 2.59), which
is within the noise, so 25% stays.

When checks for unused balls shared the planner's budget with rebuilds, churn on a real node grew the tree by 2 nodes per second, to 474:
rebuilds took every slot. With an interval of their own it stayed at 100 to 200.

## Why `drives` needs many cells at a billion points

A model of one scene, with the true cluster centers and 400 queries, separates the planner from the predicate. It counts clusters; a cell holds about 1.6.

| Points | Clusters per scene | Clusters that bisectors with the 4 nearest centers leave: mean, median | With the 64 nearest | Clusters whose sheet the ball meets | Cells in the planner's tree: mean |
|---|---|---|---|---|---|
| 50M | 31 | 1.9, 1 | 1.9 | 1.0 | 2.3 |
| 1,000M | 625 | 29, 2 | 29 | 1.0 | 25 |
| 3,000M | 1,875 | 65, 4 | 65 | 1.0 | 117 |

So the planner is within a factor of 2 of the best tree of bisectors, and the cost is in the predicate: a query in the tail of its cluster has a large radius and crosses
hundreds of bisectors, although only one cluster has points there. A predicate on the distance to a cluster's 10-dimensional subspace would remove that.
It was not built: it needs 2.5 KB per cluster, or 150 MB in every client, and fits only data that lies on flat sheets.
