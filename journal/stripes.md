# Striped voters

**Problem.** Placement by locality put all three voters of adjacent cells on the same few nodes. At billions of points a hotspot covers
hundreds of cells, which are too large to copy in time. In the planner's simulated cluster of 400 nodes at half load, such a hotspot
offered one node 6.9 times its capacity.

**Decision.** One voter of each cell is striped over many nodes, and callers use it only while the other two are loaded. A first attempt without that
preference cost 21% more CPU time under uniform load, against a limit of 5%, and was reverted. The second costs 4 to 10% less than no stripes.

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

## The first attempt, which was taken out again

Callers chose among all three voters alike, and any voter led. Commit e8cfceac has that code.

18 nodes and the generator shared six cores with other work; `drives`, 300,000 points in 372 cells, `--no-balancer`, 18 cells per query.
The baseline is the same build with stripes turned off, and the runs are in the order of the table. No query failed, and none of 1,500 checked
answers per run was wrong. The last four columns are for uniform load.

| Queries/s | Placement | Busiest node's scans over the mean, two hotspots | Nodes per query at p99 | Probes per query | CPU per query | p99 |
|---|---|---|---|---|---|---|
| 1,000 | Stripes | 2.7, 2.8 | 9 | 8.1 | 3.4 ms | 168 ms |
| 1,000 | Blocks | 3.8, 2.9 | 5 | 6.6 | 3.8 ms | 50 ms |
| 2,000 | Blocks | 4.0, 3.4 | 5 | 5.7 | **1.96 ms** | 48 ms |
| 2,000 | Stripes | 3.2, 3.2 | 8 | 8.9 | **2.39 ms** | 60 ms |

The first pair ended before compilation did, so its CPU times say little. In the second they were steady for 30 s. It is one pair on a
shared machine, with tiny cells at a low rate, where messages dominate and probes rarely share one; full cells should lose less.
No node was saturated, so routing had little reason to spread the hotspots. The wrong guess was that the 3 to 4% of an earlier prototype,
measured with leases, would still hold now that every scan needs a probe.

## The second attempt

Three changes were made together, so their separate gains are not known:

- A client skips the striped voter until the mean wait at both block voters is 2.5 ms longer. Coordinators never make it their preferred replica.
- A leader probes the other block voter.
- The planner moves leadership off the striped voter, because followers probe the leader. Preferring the block voter to the leader would have been simpler, but a
  follower's answer may be uncommitted, which sends a reader to ReadIndex whenever writes are in flight.

24 nodes shared six cores, four on each, and the generator ran on others. `drives`, 900,000 points in 467 cells, `--no-balancer`, 5.8 cells per query, 6,000 uniform queries/s
for 12 s after a warm-up. Two clusters stayed up and were measured in turn; the baseline is the commit before the stripes. No query failed, and none of 50 checked answers per run was wrong.

| Run | Placement | CPU per query, us | Probes per query | Busiest node's scans over the mean | p50, p99 in ms |
|---|---|---|---|---|---|
| 1 | Blocks | 896 | 3.0 | 1.42 | 5.0, 21 |
| 2 | Stripes | 857 | 2.3 | 1.79 | 4.4, 20 |
| 3 | Blocks | 881 | 2.6 | 1.33 | 8.1, 61 |
| 4 | Stripes | 791 | 2.3 | 1.81 | 4.0, 21 |
| 5 | Blocks | 907 | 2.8 | 1.40 | 6.8, 42 |
| 6 | Stripes | 867 | 2.1 | 1.70 | 6.8, 42 |

A node now shares its queried cells with about two peers instead of four, which probably explains the fewer probes. The price is a less even load: two voters share what three did,
and the third helps only from a wait of 2.5 ms on. Six earlier runs were discarded, because the generator had one core and saturated it. In those, two runs with stripes failed
1,339 and 18,387 queries, and none without.

### Recognizing the striped voter

Callers have no co-visits. They count the cells that each pair of nodes shares, and take the voter outside the pair with the most.

| Nodes, after an import of 12 cells per node | 18 | 20 | 24 | 25 | 134 | 24, after a migration |
|---|---|---|---|---|---|---|
| Cells whose striped voter is recognized | 83% | 94% | 97% | 95% | 99.9% | 95% |

At 18 nodes a stripe shares as many cells with a block as the short end of a staggered block does, so stripes now start at 20. A mistake costs only messages.
Learning the best replica from the node counts in replies was not built: with thousands of clients and cells, each client has too few samples of each cell.

## What failed

- Repelling a split's third voter from the donor's nodes, in a cell without sampled queries, cannot tell the donor's striped voter from
  the others. It also changed the outcome of `CellSizeTest`, whose count of cells after merges fails on 3 of 8 seeds without it and 4 of 8 with it.
  Such cells are now placed as before, and migrate once they are queried.
- Stripes from 2 cells per node on turned one ramp of `QueryLoadTest` from passing to failing, and another the other way. Blocks that short
  leave little to spread, so the minimum is 4. It was not tuned.

- Moving leaderships in cells without queries followed the counts while splits changed them, and gained nothing. Only a queried cell gets a block leader now.

## Not measured

- CPU time with full cells, and with one core per node.
- The co-visits of a cell name at most 24 others. A migration to stripes is untested for queries that need hundreds.
