# Rebuilding the whole tree while it serves

## Problem

Splits only add boundaries. A cluster that arrives among older ones lies under their balls, and its queries visit all of them. After every vector is replaced, all old boundaries cut through
the new data. The [subtree rebuild](subtree-rebuild.md) collected at most 8 cells in one, so the top of a larger tree was permanent, and that is where the cost is.

The figures are the mean cells of a top-20 query, without the widest 0.5%, from `TreeBenchmark DATA 500000 CLUSTER_SIZE 10000 SEED bulk drifting`: about 75 cells, seeds 1 and 2.

| Data, cluster size | Import | Splits only, seed 1 | Subtree rebuilds and fan-out repairs | **Whole rebuilds** | Points copied by rebuilds, per point |
|---|---|---|---|---|---|
| `drives`, 1,250 | 1.80, 1.78 | 11.5 | 3.95, 4.45 | 1.83, 1.78 | 0.83, 0.87 |
| `drives`, 12,500 | 2.68, 2.16 | 5.3 | 3.10, 3.67 | 2.68, 2.16 | 0.47, 0.50 |
| `towns`, 375 | 2.07, 1.59 | 2.9 | 2.57, 1.81 | 2.12, 1.83 | 0.58, 0.22 |
| `grains`, 600 | 2.68, 2.62 | 12.6 | 9.11, 12.65 | 2.67, 2.65 | 1.32, 1.32 |

The model estimates after each growth by 60% from a tenth of the points on, and at the end. The planner estimates after each 5%. With a rebuild at 95% of the points and none later,
`drives` ended at 1.84 and `grains` at 3.27, which is 1.22 times the import.

## Options

Any new top moves empty space between nearly all pairs of cells, although few pairs exchange points. The designs differ in how they move that space. Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A higher limit for the collecting cell | All points and queries would be on three nodes. |
| Refine every leaf by the new tree, hand off every piece, then replace the root | It needs no new rule, but a handoff and a copy of a subtree for each pair of cells. |
| The same, with all empty pieces passing through one cell | Nearly every query would visit that cell, and new clusters would arrive in it. |
| Move the points by handoffs, then switch all cells in one two-phase commit | Under writes the cells are never all ready at once. One lost cell would block writes in all others. |
| Move each point through its ID shard | Each costs a whole write, and a point would be in two leaves meanwhile. |
| A second collection and an alias | It copies every point, and needs twice the memory. |
| **A successor tree, and leaves that forward to it** | Chosen. Points move by ordinary handoffs, and empty space moves by one log entry per cell. |

Forwarding is what [the removal of balls](dropping-balls.md) avoided: space falls to cells that know nothing of it. It needs a rule for queries, one for deposed leaders of ID shards, and one for `recover`.
[The protocol](../docs/protocols/rebuild.md#why-answers-stay-exact) lists them. The rule for shards is cheap, because an insertion that was routed before its intent is confirmed by that intent's commit.

Only the root gets a successor. Successors at inner nodes could nest, since different cells write those nodes, and rebuilds below the root had gained little before.

A cell stores only the centers that lead to its own leaves. That cannot tell whether a point is in one of its old leaves, or came through another cell's forwarded one. Forbidding such a cell to split
would have disturbed hotspots. Cutting all its old leaves by all its new ones would have multiplied the nodes. So `Begin` carries an exact description of the old leaves.

## Changes

One rebuild after growth by splits alone, seed 1.

| Change | Data | Without | With |
|---|---|---|---|
| The plan packs clusters that share a cell now into one cell | `towns` | 50% of the points copied, 574 handoffs | 38%, 375 |
| The same | `drives` | 44%, 497 | 44%, 498 |
| Three rounds of fan-out repair after the rebuild | `drives`, `towns`, `grains` | 1.82, 2.09, 2.59 cells | 1.70, 1.92, 2.49 |

The fan-out repair was removed. It gained 4 to 8% on a good tree, partly by filling cells to the limit, and its declined plans had taken 11% of the nodes' CPU time after an import of 3 million `grains`.

Reading a drain's points at the lowest priority was tried and dropped: that thread had about 1% of a core in a profile, and the latency did not change.

## During a rebuild

Queries first get more expensive, because they visit cells of both trees. Each cell took two drains.

| Data | Cells visited: before, highest, after | Tree nodes: before, highest, after | Handoffs per cell |
|---|---|---|---|
| `drives` | 11.4, 13.9, 1.8 | 513, 3,611, 416 | 6 |
| `towns` | 3.0, 3.0, 2.1 | 1,081, 2,535, 799 | 4 |
| `grains` | 12.5, 18.2, 3.3 (after 5% more growth) | 1,286, 8,199, 1,060 | 18 |
| `drives`, 2 million points in 1,080 cells; an import visits 10.95 | 124, 211, 11.0 | 7,656, 63,480, 1,980 | 21 |

## On real processes

Three nodes on a shared machine, default settings but for the cell size, one run each.

| Run | Cells per query before | After | New import | Duration of the rebuild |
|---|---|---|---|---|
| 20,000 vectors of one subspace are replaced by those of another; cells of 1,000 | 16.4 | 5.3 | 5.0, for the first subspace | 17 s |
| `drives` grows from 60,000 to 600,000 points, cluster by cluster; cells of 15,000 | 5.7 | 1.73 | 1.75 | 35 s |
| The first run with another seed, and a `purge` during the rebuild | | 5.2 | 5.4 | |

The figures before are the planner's own estimates. In the second run, one-core nodes answered 1,000 queries/s without an error or a wrong answer. The p99 of each second was 8 to 54 ms during the rebuild, and mostly 1 to 5 ms
after it. A profile of one node showed 0.55 cores in use: 0.24 on the event loop, queries included, 0.12 for segment builds, 0.09 for classifying points and 0.06 for the compiler.

`grains` grew in the same way, under 1,000 queries/s and 1,000 writes/s from the client of release 0.6.0, which kept the nodes 89% busy. The estimate was 14.8 cells. **That rebuild had not ended after 130 s**
and 1,500 handoffs, when the run did; queries then visited 21 cells, and a new import 3.0. The p99 of each second rose from 20 to 35 ms to 45 to 150 ms. None of 569 checked answers was wrong, and no write was lost.

A second run had 300 queries/s from that client, and no writes. The rebuild took about 130 s and 1,700 handoffs, and queries went from an estimated 16.0 cells to 2.86. There was no error, and none of 600 answers was wrong.
The p99 of a second was 10 to 15 ms before, mostly 20 to 95 ms during, and 5 ms after it. The figures 2.86 and 3.0 come from short runs whose cold client saturated its core and got `OVERLOADED`, on the new import too.

Steady writes degrade a small import quickly. Under 580 writes/s, 200,000 `grains` went from 1.69 to 2.22 cells within a minute, and a rebuild started for a planned 1.87. The 90 s had no error at 2,000 queries/s, and a p99 of 27 ms.
No estimate ran during the two hotspots that followed.

A rebuild on busy nodes thus raises the p99 two to four times, for a gain that can wait. An estimate therefore starts only after scans have used at most a third of the cores for 20 s, or after an hour.
Pausing the drains instead would keep the tree at its most expensive, halfway through. This rule was added after the runs above; `RebuildPolicyTest` checks it.

## Tests

A chaos run of 130 s on five nodes, with ten rebuilds logged, broke no promise.

The simulator finds three mutations within four seeds: a drain that ignores later insertions, a query that does not restart, and a handoff without the description of the old leaves. A random scenario
for the deposed leader of an ID shard missed its mutation in 150 seeds, probably because the handoffs of a small cluster carry the watermarks everywhere. `TreeRebuildTest` builds that case and the one of
`recover` by hand, and fails without either rule.

## Two gaps that a review closed

**An import and a rebuild could block each other forever.** No cell is filled during a rebuild, and no leaf is drained during a fill. The directory checked each against its map, which can lag.
Allowing fills before the first forwarding would have needed the same ordering. The import's fence now also goes to the cells, so the log of the root's last leaf orders the two: a cell in a rebuild rejects
the fence, and a cell with the import's record refuses an older start. That costs one log entry per cell and import.

**`recover --accept-data-loss` restored deleted points.** A replica proves a delete if it owns the point's space, lacks the point, and has a watermark that covers it. It knew its new leaves' space only
through the leaves that it had forwarded itself. So a point that was written and deleted in other forwarded space came back from an outdated replica. Counting all of a new leaf would lose the points that are still in old leaves.
The repair now counts forwarded space if the replica has the new leaf's current version, and either has the forwarded leaf or belongs to another cell than the one that forwarded it.
That relies on a map having a leaf's handoff to a cell once it has that cell's later forwarding. `TreeRebuildTest` has both the restored and the lost point.

Two cases remain, by reasoning. The repair keeps the point in both, because it cannot tell them from a live point that only the outdated replica has:

- The point was deleted before its leaf was forwarded, and the new owner has no watermark that covers it. The old owner's watermark does not help, since it also covers points that were written to the new owner afterwards.
- The tree was promoted, and the replica with the delete missed that. No record then says which cell forwarded the space.

A proof needs each forwarded leaf to store the watermarks and the new leaves of its cell at that time, beyond the promotion.

## What remains

- The plan is one computation over the whole collection, like an import's. At 3 billion points, a heap of 5 GB holds 2.5 million of the 4 million rows that an import samples. That size was not run.
- A new plan cuts a large cluster by other bisectors than the old one, so points move that could stay. Keeping the good subtrees would copy less, and bound the sample.
- Once a rebuild has started, its drains do not slow down for busy nodes, and a query costs most halfway through them.
- Each handoff makes every replica of the donor classify all its points, however few move.
