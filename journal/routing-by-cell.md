# Routing and coverage by cell

## Problem

On `grains` routing took 16 to 17% of a saturated node, nearly half as much as the scans. The median query needs 1.5 us, because a cached list of its ball's
neighbors answers it. The mean came from the third of the queries whose ball is too large for that list, and above all from the 3% that meet hundreds of leaves.
The coordinator listed each of those leaves, and each reply carried all leaves of its cells: 1.5 KB per cell.

## Coverage by digest

A request has a 64-bit digest of the leaves that the coordinator's tree assigns to each cell. A cell that owns just those is named in the reply by its index.
Otherwise the reply lists its leaves, and the coordinator lists its candidates again, leaf by leaf for that cell. So a stale tree behaves as before, and release
0.6.0, which skips the digests, needs no special case.

| Option | Why not |
|---|---|
| The cell's epoch instead of a digest | The tree has no epochs, and `recover` can repeat one with other leaves. |
| Only a digest in the reply | After any handoff the query would have to wait for a newer map, even if its ball is far from the moved leaves. |

Two different sets have the same digest with a probability of 2^-64. The checksums of stored rows are weaker.

## The nearest leaf of each cell

`RoutingTree.findOwners` is a branch and bound. It stops tightening the bound of a leaf once that exceeds the best bound of the same cell, and skips the cells that have
been read. Its result equals the minimum over all leaves, so the order of the cells and their later exclusion do not change.

## One pass over byte codes

The former filter excluded a ball only by its center's distance. Each survivor then cost a float32 distance for the query, and one for each of four bisectors.
`BallCodes` computes the dot products of all centers with the query and with one pivot in the same pass, and from them the bound of that bisector.
It replaces the service by which `geometry` borrowed the codes of `index`.

[Codes with 16-bit products](center-codes.md) have since replaced this kernel.

## Results

The mean microseconds to find the other cells, with the true top-20 radius. The builds alternated in one process, which read 1 MB after every 16 queries to disturb the caches.
Each figure is the median of at least three passes, on a busy Zen 5 virtual machine. The cells per query changed by at most 0.5%.

| Data | Balls | Every leaf | Nearest leaf of each cell | **With the codes** | No tightening for a found cell |
|---|---|---|---|---|---|
| `grains`, 1M | 2,070 | 12.6 | 11.0 | **8.1** | 6.7 |
| `grains`, 5M | 8,730 | 45.2 | 37.3 | **23.9** | 21.1 |
| `drives`, 1M in clusters of 1,000 | 1,030 | 8.3 | 6.3 | **5.0** | 5.3 |
| The same, 5M | 32 groups of 340 | 28.6 | 25.1 | **7.8** | 7.3 |
| `arcs`, 1M | 890 | 2.6 | 2.3 | **2.1** | 2.1 |
| `towns`, 1M | 590 | 0.94 | 0.80 | **0.78** | 0.80 |

The last column was not kept: it gains 1 to 2% of a node, and its looser bounds exclude fewer cells after the ball has shrunk.

**Roofline.** The pass has 8 multiply-adds, 4 conversions and 3 shifts per ball at 64 dimensions, or 4 to 5 cycles if two pipes do the multiply-adds. It takes about 10 cycles with the bounds.
A query in the tail still pays 30 to 50 ns for each ball that survives, mostly for the cache misses of its leaf.

| Not built | Reason |
|---|---|
| Routing in the client | It moves the same work, to a process that may lack the Vector API, and the client does not know the radius. |
| A cached row of separations for each pivot | It saves a quarter of the pass, and 10,000 balls would need 100 MB per event loop. |
