# Read replicas by water-filling

This design was released up to 0.3.0 (commit 882d336) and then replaced; see [balancer.md](balancer.md).

## Problem

Routers already steer by load, so a node's measured load does not say which cell needs a replica, or
whether a replica is still needed. Reports are noisy and late, and copies take time.

## Design

The planner predicts node load by water-filling each cell's demand over its replicas, with copies in
flight included. It adds a replica only if the prediction improves, and judges retention from a second
prediction without read replicas. Rejected without measuring: a fixed load per replica (blind to cells
that share a node), and dropping replicas by measured load (low exactly when they work).

All figures are from `SimulatedCluster`, a fluid model: 24 one-core nodes, 60 to 100 cells, 4 or 5
seeds, about 500 s per run. Its routers share no code with the prediction. It has no latency, so
utilization stands in for p99. "On real nodes" below has what the model missed.

## What was tried in the model, in order

| Change | Zipf load at 95%: time of the last change | Busiest node |
|---|---|---|
| Each node triggers by itself; margin 2.5% | 157 to 374 s | not measured as a mean |
| One trigger relieves all nodes above the target; margin 3.5% (changed together) | 44 to 385 s | 0.96 to 0.99 |
| Lower trigger for 40 s after a change of load | 50 to 501 s | 0.96 to 0.99 |
| The fit of the even share ignores errors below 0.08 | 124 to 322 s | 0.96 to 0.98 |
| The fit uses errors smoothed over 3 s | 2 s | 1.00 to 1.01 |
| Minimum even share 0.5 instead of 1/3 | 2 s | 1.00 to 1.01 |
| 0.6 | 2 s, once 502 s | 1.00 to 1.01 |
| **0.7** | 2 s | 0.98 to 0.99 |

The first guess, that noise pushed marginal nodes over the trigger, was mostly wrong: the lower trigger
showed no gain by itself. The cause was feedback in the fit of the even share (the part of the demand
that routers do not steer). Balanced nodes look unsteered, so the share crept to 1, the prediction
became noisy, and more replicas followed. Once that was removed, the theoretical share of 1/3 proved
too optimistic: routers need a difference in load to steer, and at 95% there is no room for one. The
value 0.7 costs 10 to 13 replicas for a hotspot instead of 6 to 10. Real routers confirmed it: with the 8 to 14 replicas that it gives, the busiest
node ran at 1.1 to 1.25 times the mean. A lower value was not tried on real nodes.

A test also found that a hot cell was split for query load just as its heat ended, because the new
voters could then absorb half of the demand. That condition now has to hold for the whole 20 s.

## Other results

Measured with a minimum even share of 1/3:

- A hotspot that alternates every 10 s: the last change came after 12 to 13 s.
- 1,000 nodes, 40 cores of demand on 5 cells or on 1: below 90% after 2.4 s and 4.6 s, with 76 and 86
  read replicas.
- 500,000 points/s into a single cell outrun the model's copy rate. One cell reached 15 times the
  maximum size, and the backlog cleared after 26 s. A split into more than two cells would help.
- `Planner.planRound` at 70% load with a hotspot, on a shared machine: a median of 4.8 ms at 1,000 nodes and 1,500
  cells; 14% of a core at 400 nodes and 50,000 cells, in one round per second of up to 225 ms.

## On real nodes

24 one-core nodes on VMs unless stated.

| Observation | Change | Afterwards |
|---|---|---|
| Steady load at 60% gained a dozen replicas per minute, for nodes that only the prediction called overloaded | The report must confirm the prediction; 0.3 s of excess instead of 0.1 s | One episode while the JIT compiler warms up, then none in 12 minutes |
| One machine stalled for a moment, the time per scan tripled, and 24 replicas were added | Only a step of the scan rate switches the demand filter to its fast mode | Not seen again |
| Doubling took 2.7 s per round and 7 s in all | Three copies per source; 8, later 24, chunks in flight (changed together) | 1 to 3 s in all |
| Near saturation, a hotspot drew 60 replicas of unrelated small cells | Minor cells wait for 5 s after a hotspot's copy | None during the relief |
| 1,001 nodes: one destination that missed its reports cancelled all nine copies of a cell, again and again | Only the failed destination is dropped | Covered by a model test |
| 1,001 nodes: one saturated leader never acted on its orders, probably because it accepted no new connection | Orders also travel in the reply to its report | Not reproduced, so not confirmed |
| 1,001 nodes: 41 splits for query load at 25% utilization, of which 5 found a predicate | They need two nodes' worth of demand, and plan at background priority | |

Failed: requiring the smoothed report to exceed the target, not just the mean, before a node is relieved. It saves replicas,
but left a node at 100% under Zipf load at 95% in the model.

Rounds at 50,000 cells take up to 280 ms in the model, and 3 to 6 ms at 1,000 nodes and 1,500 cells. Their profile is flat (a third joins the
reports, a third predicts the load) and bound by cache misses, so they were moved to a worker thread instead of being shortened.

## Equalizing far from saturation

With one floor of 0.55 to 0.6, a ramp at a mean of 35% left the busiest node at 1.6 times the mean. A lower floor for all cells would copy
hundreds of cells on 1,000 lightly loaded nodes, so it applies only to cells with 6% of the load. On 24 VM nodes the ramp then gave 1.15
to 1.33. The same run added 30 replicas to ordinary cells under uniform load at 60%, so their trigger rose from 1.2 to 1.3 times the mean and
is no longer lowered after a change of load. On 98 nodes a cell grew to 59 replicas, so the lowest target rose from 0.45 to 0.5.

## Replicas at 100% that the model calls half idle

In `HotspotSimulation`, messages cost a hot cell about three times as much as its scans. The planner predicted 47% for saturated
replicas and added a few per second. Failed queries in 16 s, four seeds, with queries only unless stated:

| Rule | Failed, in thousands | Behavior |
|---|---|---|
| Prediction only, target 0.5 | 85 to 93 | 27 to 32 replicas; one seed never recovered |
| A per-cell cost factor from the replicas' CPU time (with writes, at most 40 replicas, target 0.45) | 77 to 91, against 79 to 97 | Without that limit it counted replication as demand, reached 104 replicas and overloaded the leader. Removed. |
| Double while a quarter shed, up to 40 | 77 to 83 | In the fluid model at 70% it added 6 replicas too many, so it needs a mean of at most 0.5 |
| The same, also while three quarters are saturated | 75 to 83 | |
| **Quadruple instead** | 68 to 77 | The last failure comes after 11 to 13 s |

## One copy per hot node

A voter sent three copies at once, at 40% of its core. With one copy per voter the failed queries above did not change (74 to 90
thousand, against 77 to 91). Staying under 10% in every second would take 20 MB/s per source, about 2 s per doubling of the
replicas, and was rejected. Chunks of 128, 256 and 512 KB cost 2.7, 3.5 and 3.7 ns per byte in single runs, which is within the noise.
