# Starting hundreds of caches

All figures are single runs of [`HotspotScenario`](../docs/simulation.md#hotspots-at-scale) with seed 1 and all uniform queries, on the tunnel unless stated. *Slow* runs are those of
`HotspotScaleOutTest` with 128 nodes, on which everything costs ten times as much. Changes in one row were not measured apart.

## Problem

On 1,000 nodes, a jump of 100,000 queries/s to one cell failed 35,665 queries in its first 7 s, and its backlog had not ended. Its 184 caches had their copies after 2.8 s, but the last one served only after 6.6 s.
A ramp had slow seconds whenever caches were added. The rules for how long a query may wait had grown with each such failure.

## Roofline

| Step | Least time | Reason |
|---|---|---|
| Order | 0.3 s | Two surge checks, a round and a commit |
| Copy | 0.9 s | 20 MB at 70 MB/s, twice over each link of a binary tree, and 8 hops of 40 ms |
| Catch-up | 0.4 s | 1.2 s of writes at 1.8 MB/s, to 12 children |
| Handshakes | 0.04 s, beside the copy | One per client: 2,000 times 2.5 ms, over 130 caches |
| Readiness reaches the clients | 0.3 s | A report, a round, a commit and a poll |
| Backlog | 1.1 s | 190,000 queries, and 130 caches that answer 270,000/s |

That is 3 s against a timeout of 10 s, so no query needs to fail, and copying less before serving was not needed.
A scan on a cache behind a relay takes four round trips (12 ms), waits for the next pull at two levels (up to 6 and 3 ms), and about 5 ms of CPU time on eight hops.

## The simulator

A simulated second of 1,000 nodes took 40 s with a tenth of the uniform queries. It now takes 6 to 10 s with all of them, on about five cores. No cost changed.

| Change | Effect |
|---|---|
| Hosts run in parallel, in windows of the network's latency | The run depends on the seed alone, but needs undisturbed cores: one preempted thread holds up each window |
| The simulated disk maps segments outside the heap | Vector loads from heap arrays were not intrinsified, and took 80% of one profile |
| Nodes start within a second, not in one instant | All 1,000 reports used to arrive together, and stalled the directory's leader for 200 ms |

## Causes

A count of each node's CPU time by message type showed them.

| Cause | Change | Effect |
|---|---|---|
| After a hedge, each late reply of the earlier source started a pull that overlapped none, so entries arrived twice | Only the latest source's replies schedule pulls. With it, pulls are spaced by the number of siblings. | 300 nodes: a relay sends 21 instead of 42 MB/s; p99 40 instead of 47 ms; all caches serve 0.5 s instead of 1.5 s after the last copy |
| The oldest caches, which have the most clients, were the relays of all new ones | Every 13th cache is the relay of the 12 after it | With the next row: later steps of a ramp add at most 3 ms to the p99 |
| New caches copied from many serving ones, in chains of 16 | The new caches form a binary tree with one root | Slow: the first 35 caches serve after 3.7 instead of 4.5 s |
| The 256 ID shard leaders each pinged all three voters of the new hot cell | Without a connection they use the write relays | Their handshakes took 27 to 39% of each voter for 2 s, and now at most 7%. The write p99 of the jump's first seconds fell from 810 and 1,913 to 633 and 294 ms. **Uniform writes take about 10 ms longer** until their connections are open. |
| All clients dialed up to four caches at once, however small the set | One dial, with a probability per reply of the set's size over 32; a second cache later | With the next row: the ramp's seconds 3 to 7 had a p99 of 143 to 742 ms, and now 18 to 28 |
| A cache's normal latency exceeded the hedge delay, and the hedges went to the voters | A cache is hedged only if it has stopped | See above |
| A paused client reports all queries of its pause at once, so the set grew in steps to 400 and 715 | A saturated node reports at most its mean since the saturation began. A set has at most 312 caches. | With the removals below: 141 caches |

## Rules that went

| Rule | Evidence |
|---|---|
| The demand of a saturated node counts 1.5 times | It covered an underestimate of the cost. Dividing a congested node's time among answers and refusals gives 3.2 to 4.2 ms per scan in slow runs, where the caches then measure 3.3 to 4. |
| A scan keeps its cost from before the first copy | That cost came from the surge's first 0.1 s: 1.6 ms in a slow run, which got 35 caches instead of 90, and failed thousands of queries. Only new caches' reports are now ignored. |
| A surge needs a doubled rate | The first second of the ramp has 1.8 times the rate |
| The wait for a large set ends a tenth of the timeout after half of its caches are ready; small sets differ | It failed 37,464 queries of the slow run. With one rule, in order and up to nine tenths of the timeout, 20 failed in one run. That cluster is full while it serves the backlog, so runs whose last caches were 3 s later failed thousands. |
| The voters' pause restarts with each ready cache, and has its own test of congestion | It needs only waiting queries and a fixed end |
| A cell's failed queries mark the nodes of its caches as overloaded | That shed other cells' queries after the hotspot had ended |
| One preferred cache per 16; three levels of relays, with an open pull count for each | Replaced by the rules above |

## What failed

| Attempt | Result |
|---|---|
| No pause of the voters | The followers' turns took 40 to 50 ms. With 715 caches behind them, at most 6 became ready, and 94,000 queries failed in 2 s. The pause returned. |
| A pause without any query | The planner saw 5,700 of 10,000 queries/s. A paused client now sends one per second. |
| Dialing at a rate in proportion to the set's share of the cluster | It assumes two clients per node. With the equivalent of 16, the first caches had turns of 370 ms. |
| A chain for up to 12 copies | A cell of few chunks arrives within one turn, so each hop of a slow run took the time of a whole copy |
| A ramp is any predicted rise of a fifth | Noise counted as ramps, and a node with 250 hot cells stayed saturated in the fluid model |
| A new cache's reports count after 2 s; or after 1 s | A slow run got its second step too late, and failed single queries; or handshakes raised the cost to 4.8 ms, and 18 caches became 28. The rate now counts after 1 s, and the cost after 2 s. |
| The longer wait applies per cost class | Queries whose class changed expired after 5 s, and their clients shed others |
| A read that expires behind that backlog counts as evidence of a lasting overload | Other queries were then shed at once, seconds after the hotspot had ended |
| The longer wait only for the hot cell's queries, and only until its queue is empty | Other cells' queries on the same nodes then failed after 5 s |

## Results

1,000 nodes. **No run covers the whole scenario on one build**, because the machine had too few free cores. The p99 of uniform load was 13.6 to 17 ms on the tunnel, and 3.2 ms on Ethernet.

| Network, build | Phase | Failed | Query p99 by second (ms) | Worst write p99 of a second (ms) |
|---|---|---|---|---|
| Tunnel, before | Jump, 7 s | 35,665 | Up to 6,006 at the end | 1,812 |
| Tunnel, early | Ramp of 60 s, its first 25 | 0 | **49 in seconds 2 and 3**, otherwise 18 to 32 | 342 |
| Tunnel, ebe3e0bf | The same, its first 11 | 0 | **87 in second 2**, otherwise 18 to 30 | 331 |
| Tunnel, early | Jump, 7 s; then 10 nodes die, 1 s | 0 | 35 in second 7, and 37 after the deaths | **633** in the first second, then at most 294 |
| Tunnel, 98c36b93 | Jump, 11 s; then 10 nodes die, 3 s | **25,032** | Over 7,000 at the end | **713** in the first second, then at most 357 |
| Tunnel, 4efc3658 | Jump, 10 s; then 10 nodes die, 3 s | 0 | **37 to 39** from second 5 on, against 14 for uniform load | **654** in the first second, then at most 354 |
| Ethernet, ebe3e0bf | Ramp of 20 s | 0 | **27 in second 1**, then 5, rising to **17** | 153 |

The runs of 98c36b93 and on Ethernet showed a limit that predates these changes: a cache had to serve twice what the writes cost it. The sets stayed at 58 and 41 caches, and the 58 were saturated.
The overestimated demand had hidden that. The limit now applies only above a mean load of a third. On 200 nodes the set then grew to 72 caches instead of staying at 12, and the backlog ended in the third second.
On 1,000 nodes it grew to 309, and the backlog ended in the fourth. That is more than needed, because the planner aims at half a core per node, of which it expects the writes to take most.

The ramp's second second stays slow. Its voters are full after one second, and the first caches serve after 1.5 to 2 s.
From about 100 caches on, the p99 on the tunnel is 35 to 39 ms, which is 2.2 to 2.8 times that of uniform load.
Not tried: fewer caches for a heavily written cell, so that the followers have fewer relays, and aligning the pulls of both levels. The jump and the deaths have not run on Ethernet.

## The leader's load

`HotLeaderLoadTest` sends one cell 2,000 queries/s and 5,000 writes/s on 36 nodes. With 4 caches its leader sent 6.0 MB/s at 98% of its core, and with 20 caches 5.6 MB/s at 89%.
The figures include its ID shards, and with 4 caches its share of the queries. A core that is so nearly full understates a difference.

## The question for a run on many machines

The simulated cell does not grow, and builds, compilation, garbage collection and incoming bandwidth are free. So only real machines can answer this:

**Do over 100 caches of a hotspot's cells, seven nodes to a link and with cold code, serve within 5 s and then follow 5,000 inserts per second, while those cells split and each cache builds its own segments?**

On one machine at most 21 caches exist, so no relay does, and its loopback has neither the tunnel's cost per message nor its limit. `tools/distributed_hotspot.py` runs that test. All its steps have run on one machine, with four nodes on two loopback addresses.
Those nodes lacked the optimizing compiler and were overloaded, so that run checked only the script.
