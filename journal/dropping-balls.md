# Dropping the balls of deleted clusters

## Problem

New balls are appended to a chain, and a collapse needs one cell to own everything after a ball. Under churn with ever
new clusters the tree grew without bound.

## Options

- Delete any empty ball, and let its space fall to other cells. Rejected: those cells lack the leaf's watermarks, so a
  deposed ID shard leader could revive a point. The shared parent node would also have no single writer.
- Drop a ball only if its space stays in the same cell. Chosen. The owner of the chain's last remainder is the one writer,
  no vector changes its cell, and the records keep their format: a node takes over existing child ids.

A read from before the drop does not cover an enlarged leaf. A coordinator may never have known the dropped ball, so it
restarts a query on any new record with balls.

## Changes

Peak node count over 200 epochs of 4 new clusters, with half of all points deleted per epoch; 4 seeds, 2 cluster sizes.

| Change | Peak |
|---|---|
| Drop balls, and prefer the remainder's owner as merge partner | 124 to 617 |
| Return unused balls to that owner after a merge instead, and give no ball to a few widely spread points | 72 to 110 |

With the first variant, a cell that received many merges kept the dead balls. The last points of many deleted clusters
also formed one wide ball, which overlapped all earlier ones and never emptied.

## On real processes

The `churn` workload (30,000 points, clusters of 1,000, cells of 4,000, 2,500 writes/s) still grew the tree by 2 nodes
per second. Its queries visited 18.6 of 19 cells, and a ball that a sampled query intersects counts as used. Testing only
the query's center, and returning balls before any other repair, gave 216 nodes after 170 s, with slower growth in the last
minute. One cell kept about 100 leaves; the reason is not known, and the change is not adopted.
