# Scaling out a hotspot

## Problem

On 98 nodes, release 0.4.0 shed a hotspot for 9 to 13 s, in waves, and copied up to 10 GB. It also failed the 128-server simulation of 0.3.0,
which offers one cell ten times its capacity.

## Roofline

| Term | Least time | Measured on 84 nodes |
|---|---|---|
| Detection and decision | Two surge checks and a round: 0.3 s | First order after 0.1 to 0.6 s |
| Membership change, connections to the leader | A few round trips | About 0.1 s |
| Copy | Bytes per machine over its link. Under load a tunnel relayed 35 to 45 MB/s: 0.6 s for one cell, 2.4 s for four. | Median 0.5 to 1.7 s for one or two cells; 2 to 5 s for three or four |
| The map and connections of 2,000 clients | They overlap with the copy, but for one probe interval: 0.2 s | Not separated |
| The backlog | None for new queries, which go first | |

Receiving, writing and opening a copy took about 5 ns per byte in one profile, so the link is the limit.

## What the simulation showed

`HotspotSimulation` with 128 servers at a tenth of the speed; single runs, each adding to the previous one. Nearly every failure was a saturated
leader, whose turns outlasted leases or elections.

| Observation | Change | Afterwards |
|---|---|---|
| The cost of a scan was capped at 1 ms, so replicas at 97% looked two thirds full | No cap on a congested node | Failed: refusals were divided among the few scans, 123 replicas followed, and 1,800 of 12,000 queries/s were answered. Now the demand is at least the busy time. |
| Replicas without data or a lease forwarded 1,000 to 9,000 scans/s to each voter | They refuse | No gain alone |
| The voters served a tenth of the demand, and delayed every step | Clients skip them from 8 read replicas on | No gain alone |
| The leader opened 55 connections in one turn, lost its election, and so did its successor | 4 first messages per turn | 9,500 answers/s from second 11. One per turn was slower. |
| Copying replicas refused 17,000 queries/s, and each refusal paused the client's window for the whole node | Probes (`ReplicaReadiness`) | 1,800 refusals/s, but no leader from second 8 on |
| 90 learners pinged each voter 600 times per second | Their interval grows with their number | No failure from second 14 |
| A second step made the leader miss its lease renewals: 10,000 answers/s fell to 2,500 | The leader's own CPU time bounds the count | 109 and 0 failures in second 15, on two seeds |
| Clients' handshakes took a quarter of the replicas' time | Each further connection needs more answers | No failure from second 11 to 14, on four seeds |
| Late replicas copied from early ones that the backlog had saturated; the first step was a third too small | A branch ends after 1 s; a saturated node's demand counts 1.5 times (changed together) | No failure from second 9, 11, 9 and 13 |

The simulator has no link bandwidth. Its copies are bound by CPU time.

## Real nodes

84 one-core nodes on 12 virtual machines, 2,000 clients on 4 more, TLS, 10 million `drives` points, 580 writes/s, `hotspot-moving` with phases of 15 s.
Every row is one run; builds differ, and none alternated with an earlier release. The nodes had run for about 2 minutes, so a sixth to a third of their CPU time
was compilation. Times are by the second in which a query was due.

| Build | Hot queries/s; cells per query | Failed queries, by hotspot | First second with about the steady p99 |
|---|---|---|---|
| One copy per machine, probes every 0.1 s | 24,000 of 30,000; 1.1, 1.2, 1.6, 1.7 | 0, 0, 15, 0 | 5, 3, 10, 6 |
| The same | 16,000 of 20,000; 2.9, 3.2, 3.3 | 83,000, 7, 6,100 | 10, 8, 7 |
| Probes every 0.4 s from the start, half of a machine's nodes first, the steady cost | The same | 5,100, 8,200, 3 | 6, never, never |
| Machines forward from one node, trees differ by cell | The same | 25,600, 5,600, 2,200 | 8, 14, 9 |
| **Also branches of 1 s, and the factor of 1.5** | 32,400 of 36,000; 1.1, 1.8, 1.1, 1.3 | 0, 9, 0, 0 | 3, 8, 4, 3 |

The steady p99 was 12 to 19 ms with few cells and 25 to 50 ms with many. The last two runs checked 297 and 300 answers; none was wrong, and no run lost a write.
The fourth hotspot of the many-cell runs fell on the replicas of an earlier one.

- **Batching hides demand.** Three voters served 12,000 remote scans/s at 90 us each, with delays of 1.7 s, and the planner saw no overload for 3 s. Spread out,
  the same scans cost 700 us. A surge is now priced at the node's steady cost, up to four times the current one.
- **Eager steps feed on themselves.** In a run whose generators were overloaded, any node at twice the limit got replicas, and 60 cells were copied within 15 s of
  uniform load. Only a set whose share of the demand has doubled gets them at once now.
- **The first reads are a burst.** With 14 waiting queries per client, new replicas missed their response timeout, all clients dialed the others, and two
  machines were marked as down. That is the inferred cause of the 83,000 failures; they did not recur at that size.
- **Many-cell hotspots miss the target.** Each machine relays about 95 MB, the slowest link sets the pace of all behind it, and queries fail once one has
  waited for 5 s. Forwarding from one node per machine did not help measurably. Only fewer bytes would: smaller cells, or copies of the hot parts alone. Neither was built.
- The one slow recovery of the last run was not diagnosed: its copies ended after 3.5 s, and p99 fell from 1.2 s to 19 ms over the next five.

## Planning under steady load

Six one-core nodes on one machine, 1.5 million points, 10,000 queries/s and 580 writes/s, with async-profiler on every node for about a minute. One run per data set.
Entries are percentages of the CPU time used, which was 22% of the cores.

| Data | Planner | Fan-out repairs and rebuilds | Load reports and health | Segment builds |
|---|---|---|---|---|
| `drives` | 0.23 | 0.37 | 0.59 | 0.88 |
| `towns` | 0.19 | 0.51 | 0.47 | 0.61 |
| `drives --cluster-size 3000` | 0.15 | 0.01 | 0.85 | 0.38 |

The 84 nodes ran up to 2.5 fan-out repairs per second in the minutes after their import. Their cost was not measured.

## Not built

| Option | Why not |
|---|---|
| Copy first, and add the learners afterwards | Clients would never meet an unready replica, but the membership change and the map would follow the copy instead of overlapping with it |
| Hold a query at a copying replica | Its client would ping that node ten times per second |
| Codes first | A query needs the vectors of its candidates, which are 85% of a file |
| Several voters as sources of one cell | The cells of a hotspot already occupy all voters' links |

## Tests of the fluid model

- The bound of 20 read replicas holds again, since the planner no longer multiplies the demand.
- Zipf load at 95% leaves one node at 101 to 105%. Callers make its load oscillate, so it is never overloaded for 2 s in a row. A moving average and a margin of
  2% reached 100 to 101%, but kept adding replicas at 90%, and were removed. The test runs at 90%.
- A noisy report restarted the 2 s of a lasting overload, and a ramp saturated a node on 6 of 20 seeds. It now ends half a margin below the limit: 3 of 20. A whole margin gave 1 of 20, but added replicas under steady Zipf load on 3 of 12 seeds instead of none.
- Under 500,000 points/s with lost orders, a cell exceeds three times the maximum size after 20 s on 10 of 30 seeds, and on 12 with the former backoff of 0.5 s.
  Detecting a lost order after 1 s gave 8, and was not kept.
