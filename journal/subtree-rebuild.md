# Rebuilding subtrees that span several cells

## Problem

A collapse needs one cell to own a whole subtree, which only merges brought about. `drives` with small clusters in
drifting order visited 13 cells against 1.9 for a flat Voronoi partition: the first splits enclose single clusters in
balls, and each later query intersects a dozen of those.

## Design

The collecting cell's leader composes existing operations: handoffs to itself, a collapse, and the plan and planned
splits of a bulk import. No stored format changed and no step needs recovery.

The gain test fits a trial plan to sampled points of all owners and counts the visits of other sampled points, each with
the radius of a real search. Recorded queries would not do: a cluster that is loaded before it is queried has none. The
count includes cells outside the subtree, or a rebuild would take back what a fan-out repair has handed over.

The first trigger was the share of new tree nodes. It never fired for a subtree whose data was deleted, and a repair's
new nodes could trigger the rebuild that undid it. Writes are the trigger now.

## Measurements

`FanOutBenchmark drives 1250000 1250 32500 SEED drifting`, with no limit on the estimates; mean visits. The reference
visits 1.94, 1.89 and 1.78 on seeds 1 to 3. Seed 1 unless stated.

| Variant | After the load | After repair |
|---|---|---|
| No rebuild | 13.13 | |
| Splits add no centers; rebuilds of up to 8 cells only after the load | 8.89 | 8.14 after 7 rounds |
| Rebuilds during the load, up to 4 cells; the last of the root at 2 | 8.04 | |
| Up to 8 cells; the last of the root at 4 | 3.49 | 2.52 after 11 rounds |
| Write trigger, a gain of 25% in place of 30%, and the test for new groups (measured together); seeds 1, 3 | 2.86, 2.57 | 2.71, 2.08 after 4 rounds |
| The same, seed 2 | | 3.26 after 3 rounds |

Nearly all the gain comes from one rebuild of the root, late enough to have seen most of the 32 scenes, which puts
bisectors between them. An earlier one cuts every scene that arrives later. A repartition therefore starts with
bisectors only if few clusters are alone in their group: that share estimates how often a new cluster starts a new
group (Good-Turing). The limit was 0.2 in the last two rows and is 0.3, because the grouping divides some scenes.

Rebuilds doubled the points moved per inserted point, from 0.63 to 1.2.

## What failed or was rejected

- Rebuilds below the root after the load recover little, as the second row shows.
- A limit of 64 cells lets the root be rebuilt after the load, with an estimated 13.5 to 3.2 visits. It would put 8
  million points and all their queries on three nodes, and was not adopted.
- Waiting for a low write rate would miss the period in which the root is small enough, so a growing cluster does not.
- Starting with bisectors at the very first split, for `drives` with 1,000 clusters in random order, made 31 nodes there
  in place of 10,574. Later splits still reached 14,000, and an overloaded run visited 5.5 cells. It was reverted.

## A regression in random order

`drives` with 1,000 clusters in random order, on three nodes of two cores, one run each:

| Code | Tree nodes | Cells per query | Mean cores per node at 400 queries/s, once settled |
|---|---|---|---|
| b704e0d, before rebuilds | 9,690 | 2.18 | 0.21 |
| 44e2e48 | 20,620 | 2.75 | 0.38 |

Both are within twice the reference of 1.94. The cause was not isolated; the repeated fan-out repairs are the first suspect.
