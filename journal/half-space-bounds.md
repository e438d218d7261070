# Half-space bounds between parts

## Problem

In many dimensions, the ball around a cluster reaches far toward other clusters, although no row does. A query therefore prepared
many parts (a projection on the axes, and cold lines for the model) only to exclude them by their feature ranges.

## Decision

For each pair of a pivot and a part, the build measures how far the part's rows extend toward the pivot's centroid. The pivots are the largest
parts. A query takes the nearest pivot, and one vector loop turns its centroid distances into a bound for every part. The [proof](scan-proof.md) gives the margins.
With each of three margins removed in turn, `PartBoundsTest` failed in 36, 18 and 24 cases.

| Option | Why it was or was not chosen |
|---|---|
| All pairs, in float32 | The size and the build time grow with the square of the part count. |
| Compute the table on opening | It needs no format change, but each opening would take a dot product per row and pivot. |
| **Two 16-bit floats per pair, at most 256 pivots and 8 bytes per row, in an optional section** | A segment without the section has only balls. |

Version 4 files have no table, so a segment gains one only when it is written at feature level 4.

The centroid distances themselves are four cache lines per part at 64 dimensions. Groups of 32 or more parts now have byte codes of their
centroids, unless the error of those codes is above an eighth of the median radius.

The final build without one change, relative to the final build, on one million rows, by the [usual method](cheap-queries.md#method):

| | `towns` | `drives` | `grains` | `arcs` |
|---|---|---|---|---|
| Scan time without the table | 1.06 | 1.00 | 1.17 | 1.05 |
| Scan time without codes of centroids | 1.05 | 1.00 | 1.03 | 1.04 |
| Build, us per row, without and with the table | 7.2, 8.1 | 6.5, 7.1 | 13.0, 16.3 | 8.6, 10.0 |

A query of `drives` ranks only 8 parts, so there was nothing to gain.
