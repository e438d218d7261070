# Striped voters

**Problem.** Placement by locality put all three voters of adjacent cells on the same few nodes. At billions of points a hotspot covers
hundreds of cells, which are too large to copy in time. In the planner's simulated cluster of 400 nodes at half load, such a hotspot
offered one node 6.9 times its capacity.

## The rule

The allocator scores a set of voters by the sum of their affinities. It now takes the lowest of the three back, and charges it twice.
Two voters are attracted to the co-visited cells and one is repelled, in moves, repairs and splits alike. Migration is the ordinary move
for locality, under its budget. Nothing is stored, so no feature level is needed and a new planner continues where the last one stopped.

An import has no queries yet, so `PlanPosition` computes the same shape. Each third of the nodes stripes a different third of the plan.
Striping one whole copy would leave a third of the nodes with no block, and every query that started there would need other nodes.

Not built:

- **A stored flag per voter, or a hash of the label.** A flag needs a record and upkeep in every membership change. A hash ignores storage
  balance, and moves voters whenever the set of nodes changes.
- **Counting the cells that two nodes share.** It needs no queries. But it cannot say which of three block voters should leave, so each
  could lose a third of its cells, and no node would hold a whole region.
- **A striped cache in place of a striped voter.** It would keep the exposure to two failures, for a fourth copy of the data.

## Widths

Simulated, one seed, 20 cells per node after an import. The mean load is 50%, and 40% of the queries go to 24, 134 or 200 adjacent cells.
*Busiest* is the worst of three hotspots under ideal routing. *Peers* share a cell with a node. *Pairs* are the pairs of nodes whose
failure stops some cell, and *cells* is how many such a pair stops; their product does not depend on the placement.

| Nodes | Stripe width | Busiest | Peers | Pairs | Cells |
|---|---|---|---|---|---|
| 24 | None | 143% | 4.3 | 19% | 28 |
| 24 | **A third (8)** | 52% | 15 | 65% | 8.0 |
| 134 | None | 336% | 3.9 | 2.9% | 31 |
| 134 | 8 | 148% | 20 | 15% | 6.2 |
| 134 | 16 | 111% | 34 | 25% | 3.6 |
| 134 | 33 | 71% | 53 | 40% | 2.3 |
| 134 | **A third (45)** | 57% | 63 | 47% | 1.9 |
| 400 | None | 692% | 4.0 | 1.0% | 30 |
| 400 | 16 | 267% | 35 | 8.7% | 3.5 |
| 400 | 33 | 178% | 62 | 16% | 1.9 |
| 400 | **A third (133)** | 74% | 76 | 19% | 1.6 |

Only the full width holds the hotspot at 400 nodes. It has few more peers than a width of 33 here, because a node with 60 replicas cannot
have many more; with 250 replicas it would. A repair ended 21 to 23 s after the failure at every width, but the model limits only the
destinations of copies. A query of five adjacent cells needed 1.06 nodes without stripes. At every width it needed 1.40 from a random voter
of its home cell, and 1.00 from the best one. These runs preceded a change of the blocks' stagger, which left the stripes as they were.

## Migration

| Nodes, cells | Penalty | Moves in 400 s | Busiest afterwards | Moves in the next 400 s |
|---|---|---|---|---|
| 24, 480 | 0.5 | 338 | 72% | 4 |
| 24, 480 | 1 | 414 | 50% | not run |
| 24, 480 | **2** | 447 | 50% | not run |
| 24, 480 | 4 | 453 | 50% | 0 |
| 134, 2,680 | **2** | 2,496 | 58% | 27 |

A voter stays while its move gains under 0.2, so a penalty of 2 leaves at most a tenth of a neighborhood on one striped node. Moves are not
confined to a third of the nodes: with one zone, 99% of the pairs of 24 nodes then share a cell, and 44% of those of 134.
After all 480 cells split at once, the hotspots stayed at 50%, but a query needed 1.84 nodes from its best voter until 480 moves had restored the blocks.

## Real processes

18 nodes and the generator shared six cores with other work; `drives`, 300,000 points in 372 cells, `--no-balancer`, 1,000 queries/s.
No query failed, and none of 1,500 checked answers per run was wrong. The runs were too short for compilation to end, so their CPU times and
latencies say little. The baseline is the same build with stripes turned off.

| Run | Busiest node's scans over the mean, two hotspots | Uniform: nodes per query at p99 | Probes per query | CPU per query | p99 |
|---|---|---|---|---|---|
| Stripes | 2.7, 2.8 | 9 | 8.1 | 3.4 ms | 168 ms |
| Blocks | 3.8, 2.9 | 5 | 6.6 | 3.8 ms | 50 ms |

## What failed

- Repelling a split's third voter from the donor's nodes, in a cell without sampled queries, cannot tell the donor's striped voter from
  the others. It also changed the outcome of `CellSizeTest`, whose count of cells after merges fails on 3 of 8 seeds without it and 4 of 8 with it.
  Such cells are now placed as before, and migrate once they are queried.
- Stripes from 2 cells per node on turned one ramp of `QueryLoadTest` from passing to failing, and another the other way. Blocks that short
  leave little to spread, so the minimum is 4. Neither this minimum nor that of 18 nodes was tuned.

## What remains

- **Callers do not prefer block voters.** A third of the queries start on the striped voter, which causes the 1.40 above. A caller could
  recognize that voter as the one that shares the fewest cells with the other two in its map, and rank it last in `ReplicaSelector`.
- The limit of 5% more CPU time under uniform load is not confirmed, and no real hotspot has run at saturation.
- The co-visits of a cell name at most 24 others. A migration to stripes is untested for queries that need hundreds.
