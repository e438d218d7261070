# Placement by locality

**Problem.** With voters chosen by storage alone, a query on 98 nodes visited 18 nodes at p99, and its messages cost several
times its scans.

## The first placement of an import

An import has no queries to learn from, and moving every replica afterwards takes minutes. Its plan already lists the cells
in an order, so each third of the nodes now takes one copy of that list in contiguous blocks.

Model: the real bulk planner on 50 million points, 32,000 fresh queries, 100 nodes, three replicas, a random replica of the
home cell as the coordinator, and a greedy set cover for the rest. One seed. Entries are nodes per query, mean and p99.

| Placement | `drives` (617 cells) | `towns` (545 cells) | `blobs` (544 cells) |
|---|---|---|---|
| Random | 2.35, 12 | 1.81, 10 | not recorded |
| Blocks in the plan's single-linkage order | 1.93, 9 | 1.50, 8 | 1.06, 2 |
| Blocks in average-linkage order, from half of the real queries (a bound) | 1.21, 3 | 1.23, 5 | 1.06, 2 |
| The same, turning each sequence toward the other at a join | 1.19, 3 | 1.22, 5 | 1.06, 2 |
| **Average linkage from the plan's own sample** | 1.21, 3 | 1.22, 5 | not measured |

The last row has a slightly newer tree, on which random placement gives 2.34, 12 and 1.67, 8. Turning the sequences gained too
little to keep. The wrong guess was that the existing order would do: it was an order of the parts before they were packed
into cells, and single linkage interleaves scenes that one strong edge connects.

The first version checked each planned node against the allocator's choice for that voter. With two machines the second voter
always lost, and 17 moves followed on 16 nodes. The three nodes are now judged as a set.

Blocks at first followed the order of the machines, so a hotspot's adjacent cells shared three links (`journal/scale.md`). The machines of
each third now alternate. That was not measured by itself.

## Later moves

A replica routes 32 of its sampled query balls through the tree, and reports which other cells they need. A node does that for
one cell per 0.5 s, and for its four busiest during a surge. The coordinator knows the exact cells for free, but the balls were
already sampled, and this keeps the query path unchanged.

- Storage pressure is cubic. With a linear one, any move in a balanced cluster costs more than most affinities gain.
- Affinity is symmetric. Otherwise a cell can follow another that then leaves for balance, without end.
- Load only lowers a destination's score. It changes too fast to be a reason for a move.

In `LocalityTest`, 30 scattered sets of four cells on 24 nodes come together within 400 s, and the moves then stop.

## Retired cells

Deleting a retired cell's placement after a timeout is unsafe: a node that was absent for longer would bring an older one
back, and `recover` relies on retirement being final. One bit per label replaces about 150 bytes, and needs no timeout.
