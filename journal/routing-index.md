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
