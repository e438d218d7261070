# Routing among 60,000 clusters

## Problem

A query scanned every ball before its own: 700 to 850 us at 60,000 clusters, against a goal of 30 us.

## Options

| Option | Result |
|---|---|
| Levels of k-means centers above the clusters | Rejected by estimate. The centers of `blobs` have no structure, so a query would cross a quarter to three quarters of 250 top-level regions, and most clusters would be cut. |
| Quantized scan | Rejected by estimate: 3.8 MB per query, about 80 us. |
| Float32 filter | 5 to 7 ns per center instead of 8 to 10. The client cannot require the Vector API, and C2 did not vectorize a body of 8 axes (20 ns). |
| 64-bit sketches find an enclosing ball | 13 us; all 20,000 guesses were right. Used by clients. |
| Cached lists of the earlier balls near that ball | Exact in 34 to 40 us for 450 hosted clusters. A miss costs about 1.5 ms. Lists for all balls would not fit in memory, but a coordinator needs only those of its cells. |

## What remains

The coordinator misses the goal. On `blobs` the sketch scan takes 13 us, and the rest goes to rows scattered over 15 MB.
Trying recent anchors first should save most of the former. On `drives` a scene has 1,875 overlapping clusters, and up to
five scans of their centers take about 100 us; the 58 leaves that the query then reads cost far more.

## The lists of all balls

The leader of an ID shard routes vectors of all clusters, so it needs all 60,000 lists. One run each, on a virtual machine with a Zen 5 core, over a
bulk plan of `blobs`:

| Design | CPU time for all lists | One miss |
|---|---|---|
| One scan per list, repeated when a vector needs a greater reach | 160 s | 2 ms |
| 16 anchors per scan, with the sums of one anchor in registers. A list holds at least the 16 nearest balls, so few are repeated. | 44 s | 10 to 25 ms |
| **The same, with tiles of 4 anchors and 32 centers that yield only a bit mask** | 23 s | 5 to 8 ms |

The estimate for the last was 3 s. A tile reads 128 bytes from each of 64 arrays, which probably defeats the prefetcher. A larger batch would
share those reads but lengthen the stall. With all lists, a write routes in 13 us at the median and 16 us on average.

Rejected by estimate: an exact bound from the sketches, over the 24 components that are farthest from their thresholds. It needs no list, but is
too weak for a query's ball, and for balls of earlier groups.

A query takes 5 us at the median, but 130 us on average, as before. The widest quarter of the clusters have thousands of balls within twice their reach,
and half of the time goes to reading those rows. Centers of 8 bits would fit the cache; they were not built.

Among the 730 overlapping balls of a `drives` scene, bisectors now take their separations from the column tables. Two runs gave 56 and 84 us per query against
103 in one run before, which is within the machines' variation.
