# One allocator, and relief in one step

[scale-out.md](scale-out.md) has the later changes to the copy and to the size of a step.

## Problem

The [previous planner](water-filling.md) had 11 policies and 108 named constants. It predicted every node's load by
water-filling, corrected that prediction by learned factors, and then overrode it when replicas saturated. It added three
replicas per serving one and copy time, up to 40 under writes, so a large hotspot took 8 to 13 s. A repair once waited 28 s
behind two splits, and a second fault then destroyed the cell. Without writes it still gave tens of tree orders per minute.

## Design

- **Demand is calibrated where it is measured.** A node divides its event loop's busy time, less scans and writes, among its
  scans. That replaces the planner's learned cost per scan, node speeds and background load.
- **Replicas follow from demand and room.** A set of cells has enough replicas if their nodes' room adds up to its demand.
  Callers do the steering, so nothing else is predicted.
- **No filter on the way up.** A node checks its scan count every 0.1 s. The way down takes the cooldown.
- **Chains.** The leader names each new replica's source in the order in which they ask, so a dead node never joins a chain,
  and the planner knows nothing of it.
- **One order of priority.** Raft membership changes never depended on handoffs; only the planner's lock made repair wait.

The package has 35 named constants instead of 108, and 96 instead of 186 if every literal other than 0, 1 and unit conversions
counts too. Splitting for query load is gone: on 1,001 nodes, 5 of 41 such orders had found a predicate.

## What was tried

Single runs on 16 one-core nodes on two VMs with TLS, unless stated.

| Observation | Change | Afterwards |
|---|---|---|
| By reasoning: `ceil(demand / target)` with an even split gives every cell of a hotspot over 200 cells 78 replicas | Count the room of the actual nodes | About 4 per cell in the fluid model |
| That alone left such voters at 130% in the fluid model, because a caller compares only two replicas | No replica counts for more than twice an even share | Below 90% for 60 cells. For 250 cells the three voters stay saturated, and only credits protect them. |
| Saturated nodes reported 80 to 84% CPU, about the limit of 82%: the network tunnel took the rest | Busy time instead of CPU time | Not measured alone |
| The first estimate was 1.7 cores and the second, 3.6 s later, 4.1; in another jump 2.4 and 4.5. Late joiners copy from replicas that the backlog has saturated: 2.3 to 4.8 s against 1.4 to 3.2 s in the simulator at a tenth of the speed. | A first step for 1.5 times the demand, and reports during the copy add to it without hysteresis (changed together) | See below |
| One second with a cold JIT compiler reported 96 cores. The cell then counted as cooling, and its splits got no replicas. | Remember at most what the replicas can serve; a split goes by the current demand | |
| 30 leader transfers during an import, as saturated nodes lost elections | None during an import | |
| 12 checks for unused balls per minute under 580 writes/s | A check needs removals, or twice the leaves | |
| With rounds of 0.1 s, the merge of small cells always consumed a backoff that the retirement of leafless cells also waited for: 4 of 300 simulator seeds | The retirement has its own timer | 0 of 1,500 |
| A new cell that no voter had created yet was "repaired" to one voter (the leader refused) | A voter goes unreplaced only if all others serve, and the order is withdrawn if it returns | |
| Clients report waiting queries in bursts, and the planner followed the highest sample: 27 replicas where 11 do | A saturated node takes no short samples; only the first 0.5 s revises a step | 11 to 19, on three seeds of the simulator |
| At 86% CPU each node has little room, so a hotspot with 5,000 writes/s went to all 16 nodes | A replica must serve twice what its writes cost | No gain measured: the first step often precedes the first report of the writes |
| 128 simulated nodes at a tenth of the speed: replicas without data forwarded queries to the voters, the copy crawled, and the planner grew to 115 replicas | They refuse such queries; no further step until one serves (changed together) | 44 replicas, and 9,400 of 12,000 queries/s after 15 s. The previous planner passed this case in 12 s. |
| 98 nodes: a hotspot copied 6.6 to 9.7 GB, and saturated the machines' links | At most 4 cells in a set instead of 8 | Not measured |

## Results

16 one-core nodes over loopback, 4 million `towns` points, at 70% of the highest rate (54,000 to 60,000 queries/s). Each hotspot
takes 40% of the queries and 5,000 writes/s. Three runs on two seeds; the first precedes the limit for writes.

| Phase | Highest one-second p99 from 3 s on, ms | Failed queries |
|---|---|---|
| First hotspot | 16, 27, 27 | 0, 0, 0 |
| Second hotspot | Timeouts | 21,000, 73,000, 58,000 |

13 copies of 27 MB took 0.4 to 0.7 s together, against
0.27 s at the sending limit. The second hotspot fails with the cell on all 16 nodes and all at 99% CPU: its writes nearly double the
rows that a query scores (22,000 to 37,000 and 44,000, averaged over all queries), and the cell then splits. More replicas cannot cure that.

Across two VMs with TLS, at 12,000 queries/s on 2 million points, six such jumps in three runs failed no request. From 3 s on, the
highest one-second p99 was 13 to 184 ms, and a copy took up to 1.7 s.

`PlannerBenchmark` at 400 nodes and 33,000 cells, on a shared machine: 0.09 to 0.11 of one core, in rounds of up to 220 ms; 0.49
while the 250 cells of one node are hot.

**What the model gets wrong.** Utilization is elastic: at 70% of the highest rate the nodes are at 86 to 89% CPU, because batches
shrink with the load. The planner takes that for a lack of room, and spreads a hotspot wider than it needs to.

## Random operations

`churnIntervalNanos` issues random splits, merges, moves, leader transfers and read replicas. It gains
nothing in production and is off. Fault tests turn it on so that faults meet operations in flight.
