# One allocator, and relief in one step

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

The package has 33 named constants instead of 108, and 92 instead of 186 if every literal other than 0, 1 and unit conversions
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

## Random operations

`churnIntervalNanos` issues random splits, merges, moves, leader transfers and read replicas. It gains
nothing in production and is off. Fault tests turn it on so that faults meet operations in flight.
