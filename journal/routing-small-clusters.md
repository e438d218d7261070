# Cells and routing time among many small clusters

## Problem

On `grains` a query visited 3.8 of 11 cells. A profile of four one-core nodes showed 57 us of routing per query, even after the planner's fix below.
The cells below are means over 1,000 or 2,000 top-20 queries on a bulk plan. Times are from one thread on a shared, busy Ice Lake machine, and varied by up to 1.5 times between runs.

## Why so many cells

The first two guesses were wrong. The cause showed when the communities were compared with the generator's labels.

| Guess or change | Cells on `grains` |
|---|---|
| Before | 3.76 |
| Bisectors do not bound larger siblings: use the radical hyperplane for those (kept) | 3.67 |
| The same guess: give all balls one radius | 3.42, with twice the leaves |
| **Clusters with heavy tails were taken for background.** Their balls contain other clusters, so 29% of the points had no ball. Count only the centers within 1.5 median distances. | 1.71 |

That change also took `arcs` from 1.45 to 1.14 cells, and left `towns` and `drives` as they were. Three throwaway generators then tested it on other shapes,
each with 1 million points. It had broken one of them: a few communities of six points mixed two tiny clusters, got wide balls, and captured the whole remainder.

| Cells | Old rule | New rule | Small, wide communities by the old rule | **The same, with a sample of 200,000** |
|---|---|---|---|---|
| 5,000 Gaussian clusters of Zipf sizes, 2% background | 1.53 | 1.98 | 1.53 | 1.26 |
| 2,000 clusters of rank 6 to 19, 2% background | 3.21 | 2.03 | 2.05 | 1.97 |
| 3,000 clusters in 40 groups | not run | 1.07 | 1.08 | not run |
| `grains` | 3.67 | 1.71 | 1.71 | 1.60 |
| `arcs` | 1.43 | 1.14 | 1.15 | 1.19 |

At 10 million points, a sample of 500,000 instead of 100,000 took `grains` from 13.8 to 7.4 cells, and `drives` with clusters of 1,000 from 4.3 to 4.2.
The price is the plan's time: about twice as long at 1 million points, and 76 to 138 s instead of 26 to 47 s at 10 million, on two busy cores.
The tree has three to four times the nodes there, and a write of `grains` routes more slowly.

## Routing time

| Mean us of a coordinator, 1 million points | `grains` | `drives`, clusters of 1,000 | `arcs` | `towns` |
|---|---|---|---|---|
| Before: the home leaf, and then the leaves in the ball | 25 | 24 | 7 | 4.4 |
| The client names the home leaf, whose ball limits the scan from its start | 12 to 16 | 9 to 14 | 4 | 1.0 |
| Byte codes filter the centers | 12 | 10 | 2.5 | not run |

The codes gain little in that benchmark, whose centers stay in the processor's cache. In a node the scans evict them, and the float32 kernel was
bound by memory. The index already had such codes with a proof. `geometry` may not depend on it, so it loads them as a service.
Their gain in a node was not measured by itself.

## In a cluster

Four one-core nodes held 1 million `grains` points, beside 580 writes/s. One run each, in succession, on a machine so busy that neither build met a p99 of 25 ms at any rate.
The newer build also has the other changes of that time to the scan and the coordinator, but still a sample of 100,000.

| | Cells | Most answers/s | us per query then |
|---|---|---|---|
| Before | 3.6 to 3.8 | 8,800 | 452 |
| After | 1.7 | 13,600 | 293 |

Of those 293 us, the scan took 79, the writes about 50, routing 37, the JIT compiler 28, the codec 22, the coordinator 21 and the tests of further cells 19.

## What failed

| Option | Result |
|---|---|
| Parents from a smaller gain on, since a crossing now costs less | `drives` went from 1.04 to 1.25 cells at the same routing time |
| One bisector per ball instead of four | 40% less time at 10 million points, but 18.7 instead of 13.8 cells on `grains` |
| The later bisectors only until a cell has one leaf that passes | Up to half the time on one of five trees, and no gain on the others |
| Reading the nearest cells first whenever a boundary is very near | Not kept. After the planner's fix only 0.4% of the queries get too large a radius from their home cell. |

## What remains

The 6% of the queries in the tails of `grains` meet hundreds of leaves, and cause most of the 25 to 37 us of routing per query in a node. `drives` at 10 million
points with clusters of 1,000 takes about 100 us for 100 leaves in 4 cells. One leaf per cell would do, if coverage could be checked for a whole cell at once. That was not built.
