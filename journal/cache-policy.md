# Sizing and routing caches

[caches.md](caches.md) covers the caches themselves. This page covers how many a cell gets, and how callers find them. Unless stated, each figure is one run.
[cache-start.md](cache-start.md) has since replaced the rules for callers, for the backlog and for the cost of a scan during copies, and has newer results.

## Problem

Read replicas were Raft members. The planner had to predict how many a leader could feed, and clients had to probe for those whose copy had finished. It also reacted only to
load that had already arrived, so a ramp was always one copy time ahead of it.

## Decisions

| Decision | It replaces | Why |
|---|---|---|
| The cache set lists the ready caches | Probes of each client, and refusals by unready replicas | The planner has the reports anyway. It costs one round and one commit, about 0.2 s. |
| A group of co-visited cells is sized as one, by the room on its first cell's nodes | A share per cell and node | Every cache node gets all cells, so the shares were equal. |
| A hotspot is a rise of the scan *rate* | A rise of the cores, plus a rule that the cell dominates its node | Cold nodes reported 20 ms per scan, and uniform load then copied 230 to 400 MB on 8 real nodes. |
| No limit from the leader | Its predicted member count, and orders repeated in report replies | The leader does no work per cache. |

## The forecast

The first guess was the lowest slope of the last three intervals of 0.75 s, extrapolated by 5 s. In the fluid model that mistook the tail of a jump for a ramp, since reports arrive over 2 s:
one of three hot cells went from 4 caches to 21, and alternating hotspots still added caches after 400 s. A ramp now needs intervals of 1 s, slopes within a factor of 2.5, and a predicted
rise of half. A factor of 4 was too loose.

That takes 3 to 4 s, by when the voters of a cell on 1,000 nodes are saturated. So a rate that has just doubled counts as a ramp too, up to 0.5% of the cluster. With 1%, a jump of five cells on 1,000
nodes got 190 caches in the fluid model, against 148, and under 130 with none.

## Reports that feed on the copies

| Observation, simulated | Change | Afterwards |
|---|---|---|
| 32 nodes at a tenth of the speed: handshakes and copies doubled the cost of a scan, and the cell got all 29 nodes. 880 queries failed. | A scan keeps its earlier cost until 2 s after the last copy | 20 caches; 16 failed |
| 200 nodes: the first ready caches reported 3 s of waiting queries as 83,000 scans/s, of a true 20,000. 38 caches became 173. | For 2 s, a new cache's report counts only up to the lowest recent rate | 32 caches |
| Ignoring all growth for those 2 s cut the first step short, and a second followed after 2.2 s | Only the new caches' reports are left out | One step |
| 8 real nodes at a mean load over 100%: a cell that needed 12 cores kept 3 caches for 5 s, while CPU use was 79% | A lasting overload counts at any mean load, and a move in flight does not delay it. Only nodes with room get caches. | Checked only in the fluid model |

## Callers

| Observation, simulated | Change |
|---|---|
| 200 nodes: saturated voters had not finished one copy after 7 s, and 119,000 queries failed | Clients leave congested voters alone while a set of 24 or more starts. Together with changes to the pulls, all were ready after 2 s, and none failed. |
| 1,000 nodes: most clients reach the voters through proxies, so they never saw that congestion | Waiting queries and a congested proxy count too. No client dials a voter of a cached cell after a proxy's answer. |
| Four connections per client give each of 10 caches 800 handshakes, or 2 s of CPU time (calculated) | One connection per 16 caches, up to four. No client dials the first ready caches unless they are its own choice. |
| 1,000 nodes: 423,000 queries failed in the sixth second, just as their caches became ready | A query that waits for caches may use nine tenths of its timeout |
| Caches that are cut off from the voters used up a query's attempts | The third attempt goes to a voter |
| A client with a stale map asked three nodes that were cut off from the home cell, and then a fourth, which used up its timeout of 2 s | A search with a timeout under 6 s refreshes the map once an attempt has taken a quarter of it. Of 40 further seeds, 2 failed before and none afterwards. |

## The backlog of a large jump

`HotspotScaleOutTest` offers a cell on 128 nodes ten times its capacity, and allows no failed query in seconds 13 to 15. Half of its 95 caches are ready in the sixth second. The table has seed 1.

| Rule for queries that wait for caches | Failed in 15 s | Of those, in seconds 13 to 15 |
|---|---|---|
| Half of the timeout, as for all others | 49,376 | 0 |
| Nine tenths | 6,824 | 391 |
| Nine tenths, and further connections after fewer answers | 25,758 | 511 |
| Nine tenths, and oldest first | 27,596 | 611 |
| Nine tenths, and oldest first once a query has waited for half | 3,211 | 72 |
| The same, and nine tenths also for the queries of the next 5 s | 768 | 10 |
| **Until a tenth of the timeout after half of the caches are ready** | 37,464 | 0 |

The last rule was chosen because it ends the overload: the p99 is under 0.21 s from second 11 on. With 768 failures it is still 5 s in second 15, and the cause of the last 10 was not found.
The rule applies only to sets of 24 or more. On 32 nodes, with about 20 caches, it failed queries in four of six runs, and nine tenths failed none.

## Results

8 one-core nodes, 600,000 `drives` points, 5,600 queries/s, which is about 40% of the highest rate. No request failed, and no checked answer was wrong. The build preceded the changes for
1,000 nodes, and the last two rows of the second table.

| Test | Result | Target met |
|---|---|---|
| Two hotspots alternate every 10 s | 100 MB copied in the first cycle, and nothing later; worst p99 of a second 22 ms | Yes |
| A cache is paused at the peak | Worst second 76 ms | Yes |
| 80% of the queries and 5,000 writes/s jump to one cell | Copies took 0.3 s, and one 1.8 s. The p99 was 22 to 52 ms in every second, and that of writes 93 ms. | **No.** The cell was on all 8 nodes, at 91% CPU: the writes are three times the share of the cluster that they are on 24 nodes. |

Runs at 12,000 queries/s were at 85% of the highest rate, and saturated all nodes once the writes began. On `towns` up to 61% of the queries then failed. So did 29% on another seed of `towns` at 6,000 queries/s, where
uniform load already took 90% of the CPU, and a hot query scored four times as many rows. The first of those runs showed the last row of the second table.

`HotspotScenario` with 1,000 nodes on the tunnel, and a tenth of the uniform queries:

| Load | Result |
|---|---|
| The first 18 s of a ramp of 60 s | No request failed. The p99 was 22 to 43 ms against 23 for uniform load, **but 0.15 to 1.1 s in the six seconds around three additions of caches**. The cause of the later two was not found. |
| A jump | 248 caches were ordered within 2 s, but only 13 were ready after 4 s, 100 after 7 s and 191 after 9 s. **29,000 of the 1.1 million hot queries of the first 11 s failed, and the backlog had not ended.** With waits of half the timeout, 423,000 had failed by the sixth second. |

Both runs preceded the limit on [the backlog of a large jump](#the-backlog-of-a-large-jump), with which more queries of that jump probably fail.

## Open

- A hedge after an unavailable cell still goes to the home cell of the stale map. Rerouting it was tried and removed: in one seed of `PartitionedRequestTest`, two other searches then failed, because the only node
  that reached both sides refused them as unready and was not asked again.
