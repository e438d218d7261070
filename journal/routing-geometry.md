# Routing geometry

## Problem

Boundaries are permanent, and the first split of a cluster that grows in random order sees only a thin sample of every
data cluster. An earlier prototype that searched for balls from a few random seeds visited 29.9 cells per query on
`blobs` with 5,000-point clusters (cells of 20,000), against 6.3 for a flat Voronoi partition.

## Design

One pipeline serves splits, repairs and bulk imports: find all clusters of the sample, enclose them in balls, divide
shared balls by cluster centers, and group leaves by shared queries. Two alternatives were rejected by estimate, not by
measurement. A wide Voronoi root cuts every cluster that arrives later. Tight balls send every query to the remainder.

## Changes, in order

Figures are from `FanOutBenchmark`, one seed, on shared cores.

| Change | Case | Before | After |
|---|---|---|---|
| A cluster gets a center only if the bisector ends 70% of its visits | `drives` 2M, clusters of 5,000, cells of 20,000, random | 236,798 nodes, 2.42 visits | 7,209 nodes, 2.31 visits |
| At most 4 sparse leaves divided per plan; cuts skip nearly empty leaves (measured together) | `drives` 5M, 50,000, 130,000, drifting | 22,197 nodes, 6.67 visits | 1,331 nodes, 6.43 visits |
| Graph edges need densities within 1.5x | `blobs` 5M, 50,000, 130,000, drifting | 7.97 visits | 1.34 visits |
| The same | `drives` 5M, 50,000, 130,000, drifting | 6.43 visits | 7.16 visits |
| Ball distances by block of 512 | 60,000 balls | 1,100 to 2,200 us | 700 to 1,400 us |

Without the density test, a tree dump showed a whole cluster left in the remainder as background. The likely cause is a
point whose bucket lacked most of its cluster, which linked the cluster to the outliers.

## What failed

- `drives` 2M, 50,000, 20,000, drifting, visits 8.15 with the defaults. Ball inflation 0.85 gave 15.61 and 1.2 gave 7.75.
  A nesting ratio of 0.9 gave 6.99; it was not adopted because its effect on random order was not measured.
- Fan-out repair barely helps overlapping clusters in drifting order: 6.43 to 6.12 in 7 rounds. On `blobs` it took 10.08
  to 8.81 in 3 rounds.
- A churn test with ever new clusters passed 150 nodes after 20 epochs of 4 clusters. Refine, handoff and collapse cannot
  remove a dead ball from the front of a chain; see [dropping balls](dropping-balls.md).
- Distance kernels, ns per 64-d center at 1,000 centers: float32 columns with float64 sums 7.4, float64 columns 8.6,
  float32 sums 3.7 (not exact), rows 53.

## Bulk plans of 50 million points

On `drives` the balls of the 32 scenes overlap, so each was divided by the centers of about 500 visiting clusters.
`BulkBenchmark`, target cell size 91,000:

| Change | Before | After |
|---|---|---|
| Bisectors between groups, above the balls (with the float32 filter) | 23,483 nodes, 57 us per route, 2.99 visits | 3,425 nodes, 8.5 us, 2.86 visits |
| Clusters stay whole up to the maximum size | 672 cells, 2.86 visits | 611 cells, 2.57 visits; 2.86 with other random draws |
| Best-fit decreasing instead of first fit, on `drives` | 667 cells | 670 cells: no gain, because few blocks are small |
| All changes, and a parallel neighbor graph | 38 s (`drives`), 14 s (`blobs`), on one core | 8 s and 7 s on two |

## Drifting order

`drives`, 2 million points, clusters of 5,000, cells of 52,000; the reference visits 1.57. A count by scene showed that
about 1.9 visits go to cells of the query's own scene, and 3 to 7 to the balls of other scenes.

| Split rule | Visits | Nodes | After repair |
|---|---|---|---|
| Between balls whenever possible | 4.78 | 385 | 3.62 |
| Always divide balls by the centers of groups | 9.86 | 3,474 | 7.97 after one round |
| Divide only new balls by those centers | 8.76 | 2,435 | 6.01 |
| Divide by cluster centers if the undivided cost exceeds 1 | 5.55 | 1,231 | 5.06 after two rounds |

Each division that a later cluster visits must be repeated for it, so fewer divisions win in drifting order. Random order
needs them: with 5 million points and clusters of 50,000, a threshold of 1 visits 2.34 cells in random and 3.80 in drifting
order, and 0.5 visits 1.42 and 3.93. The threshold is 0.5. A planner that knew the arrival order could have both.

Repair now moves whole fragments to their largest holder and finds no clusters. On clusters of 50,000 it takes 4.42 visits
to 2.49, where the old repair took 6.43 to 6.12. On `photos` it gives up after 20 to 50 ms per cell instead of 150.

These failed on clusters of 5,000:

- Giving each nearly empty leaf to the home of most of its visitors, without a gain test: 50 repairs in every round,
  7,900 nodes, and 5.55 visits stayed 5.5.
- Lower thresholds for the gain: 5.55 to 5.71.
- Balls of at most 1.25 times the median extent: 6.40, because each scene then has 9 balls.

A sample of 512 queries is too thin to place the centers of about 100 foreign clusters. A rebuild that samples the points
of several cells would have them; it is not built.

## Near-duplicates

150,000 perturbed copies of 500 to 5,000 points added 560 to 4,175 nodes in 8 splits, because each clump counted as a
cluster. Ignoring nested clusters under 2% of the cell gives 12 to 16.
