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

The `churn` workload (`blobs`, clusters of 1,000, cells of 4,000, 2,500 writes/s, one node) still grew the tree. The
model had missed the cause because its 16-dimensional clusters lay far apart. In `blobs` the ball of a wide cluster has
a radius of about 6 and centers are about 11 apart, so a dead ball overlaps some later ball of another cell, and under
churn there always is a new one.

| Change | Points | Tree nodes |
|---|---|---|
| None | 30,000 | 2 more per second |
| Only a query's center marks a ball as used | 30,000 | 216 after 170 s, growing |
| [Subtree rebuild](subtree-rebuild.md) | 30,000 | Between 34 and 167: the whole tree fits one rebuild |
| The same | 60,000 | 530 after 400 s, growing |
| Borrow the overlaps; check cells after writes, not only after merges | 60,000 | 279 after 235 s, growing |
| A split keeps the remainder in the donor; a check is repeated twice (measured together) | 60,000 | Median 129, 138 and 130 in the thirds of 600 s |

Before the last change the remainder moved to a new cell with most splits. The dead balls stayed behind, and a return to
the new owner failed whenever that was splitting.

These were rejected by estimate:

- Collecting the overlapping clusters whole copies several cells per dead ball. An overlap is empty while the dead ball
  precedes it, so borrowing it copies nothing.
- Making new balls small enough to miss dead ones would cut clusters once there are about a thousand balls.
- Letting an empty ball's space fall to other cells needs a fence in the ID shards and a two-phase release in the cell.
