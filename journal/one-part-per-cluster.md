# One part per cluster

## Problem

A group of rows was divided only where a ball had an empty shell around it, or a hyperplane had a gap. Small, stretched or close clusters
have neither, so several shared a part. Its axes and code then described the offsets between them, and not the rows near a query.

## Decision

`SampledClusters` links each of up to 6,400 sampled rows to its four nearest neighbors, drops edges that are long for either end, and takes
the connected components. Each row goes to the nearest component, or to the pool of outliers if it is far from it. The pool is divided again, in up to 8 rounds.
A cluster of 12 rows is enough for a part. The grouping affects only speed.

The final build without the graph, relative to the final build, on one million rows, by the [usual method](cheap-queries.md#method):

| | `towns` | `drives` | `grains` | `arcs` |
|---|---|---|---|---|
| Scan time without the graph | 1.16 | 1.04 | 1.18 | 1.07 |
| Build, us per row, without and with it | 7.1, 8.1 | 5.5, 7.1 | 11.5, 16.3 | 8.4, 10.0 |
| Heap, bytes per row, without and with it | 14, 16 | 11, 11 | 21, 30 | 15, 20 |

## Trials

| Trial | Result |
|---|---|
| Components merge below a squared distance of 1 instead of 2 times their variances | **Kept:** 0.96, 1.00, 0.97, 1.09 in the order above, so `arcs` may lose by it. At 1.5, `grains` lost 9% against 1. |
| A row is an outlier beyond 3 instead of 6 times the variance | No gain, and `grains` was slower |
| Parts of up to 65,536 rows | No gain |

## A failure

The first version built a new graph for every group that came out of one. On a wide cloud with small groups of near duplicates, each graph
removed a few groups and left nearly all rows, and the build took 2.9 times as long as in 0.6.0. None of the four families showed that.
Allowing a new graph only on half the rows fixed it, but cost `grains` 8% of its scan time. The limit is now four fifths, which avoids both.
