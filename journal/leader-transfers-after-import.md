# 7,000 leader transfers after an import

Found by a model in the [run with a billion points](billion-points.md), where the leaderships of 134 nodes were still moving after four minutes.

**Cause.** It was no oscillation, which was the first guess. In the planner's model, the first queries after a striped import of 1,920 cells caused 1,258
transfers, and then none. That is 0.66 per cell, or 7,000 for that run. A new cell's first leader was its voter with the fewest leaderships, striped or not, and
the balancing of an idle cluster also chose striped voters. The first queries then took all those leaderships away, which unbalanced the others.

| Option | Result |
|---|---|
| A budget of transfers per node and second | The same transfers, over a longer time |
| **Never give a leadership to a striped voter** | Chosen: 4 transfers instead of 1,258. The plan tells a new cell's striped voter, before the placements show it. |

A node that was [slow](slow-nodes.md) still causes about two transfers per leadership that it gave up: 75 with 40 cells per node. Those end within 10 s.

**Cost.** Leaderships of an idle striped cluster are balanced over two voters per cell instead of three.

**Test.** `BusyClusterTest.firstQueriesAfterAStripedImportMoveFewLeaderships`.
