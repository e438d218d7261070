# Distances to subspaces as routing predicates

## Problem

At 3 billion points a `drives` query crosses the bisectors of [about 100 cells](cover-tree.md#why-drives-needs-many-cells-at-a-billion-points), although only one cluster has points in its ball.

## The option

A vector belongs to the cluster whose affine subspace is nearest. That is immutable, like a bisector. A distance to a subspace changes by at most the length of a step,
so a query of radius r can skip a cluster whose subspace is over 2 r farther than the nearest one.

One scene of `drives` was modeled with its true centers and axes, 50,000 points per cluster and 400 top-20 queries. Entries are the clusters that remain: mean, median and p99.

| Clusters per scene | Bisectors with the 4 nearest centers | Subspaces of 10 axes, the true number | Subspaces of 6 axes |
|---|---|---|---|
| 625, as at 1 billion points | 27.7, 2, 336 | **2.1, 1, 27** | 59.6, 3, 600 |
| 1,875, as at 3 billion | 92.2, 3, 1,117 | **6.6, 1, 69** | 186.6, 6, 1,696 |

For other families, each leaf of a bulk plan for 1 million points got the 10 principal axes of its points. The points stayed in their leaves, and leaves with under 12 sampled points were ignored, both of which favor
the subspaces. Entries are the mean and the p99 of the cells of 1,000 queries.

| Data | The tree | Subspaces |
|---|---|---|
| `towns` | 1.02, 2 | 1.03, 2 |
| `arcs` | 1.16, 10 | 1.07, 2 |
| `grains` | 1.54, 11 | 1.49, 11 |

The learned sets were not run.

## Decision

It was not built. It removes 93% of the visits on `drives`, does not hurt `towns`, and helps little elsewhere. But the gain depends on the fit.

- With 6 of the 10 axes, it doubles the visits, because its bound is weaker than a bisector's.
- An import samples about 70 points per cluster at 3 billion points. The model had the true axes.
- Routing a write needs the predicate too, at 11 times the work and memory per cluster, unless a ball encloses each subspace and only the test of that ball is repeated.
- It is a new kind of tree node, which every client and the format must know.

It is the only known way to shrink the wide queries of `drives` by an order of magnitude. A planner would have to choose it per group of siblings, from held-out queries.
