# Large nodes

**Problem.** With 2,200 replicas, the owner thread [stalled for up to 640 ms](scale.md). The goals, for 8 cores and 2,000 replicas: no turn above 10 ms, and queries and writes
per core within 20% of a node with 2 cores. Confirmation should take at most 10% of a four-core node's CPU time.

**Result.** Queries and confirmation meet their goals. Turns above 10 ms are rare under queries, but not gone. Bulk writes miss both goals.

## Method

500,000 `drives` points with `--max-cell-size 400` give about 2,500 replicas per node, and a query visits 110 cells. A throwaway patch logged each long turn with its CPU time,
and the samples of a profile were assigned to those turns. The machine was shared, and **the speed of one build varied almost threefold between runs**. Most figures are single runs, and
the builds also differ in other changes of the same hours.

## Long turns

A node of 2 cores beside two of one core, with 580 writes/s. It had 1,000 queries/s before, which overloaded the cluster, and 300 after.

| Cause | Median and longest turn before, ms | Change | After |
|---|---|---|---|
| The load report | 16, 59 | Sampling, describing and the routing of co-visits run in slices of 1 ms | 3, 11 |
| The node's tick | 15, 46 | Slices. The checks for recovery, outages and imports visit only unsettled replicas, or ID shards. | Longest: 6 |
| The publication of cells, every 50 ms; 29% of the owner's time | 9, 34 | It visits 64 cells in rotation, and keeps an unchanged view | Longest: 4 |
| The test for an indexing backlog, every 100 ms | 5, 32 | A set of the cells that a write has left behind | Not seen |
| The test for a surge, every 100 ms | 4, 8 | One counter | Not seen |
| The poll for maintenance | 5, 8 | It skips an unchanged replica without reading it | Not seen |

A visit costs 2 to 6 us per replica, mostly in cache misses. So the report and the tick still take a fifth of the owner's busy time, or 4 to 8% of a core. Tracking which replicas
have changed would save that, but a report has a dozen inputs, and a missed one would mislead the planner.

Simulated turns take no time, so the simulator never ends a slice. With a throwaway patch that ended one after every step, 107 of its tests passed.

A cell also stays published for 30 s instead of 1 s unless it is written, because one unpublished cell sends a whole request through the owner thread.

One node of 8 cores, for 20 s at rates up to an overload:

| Build | Turns above 10 ms of CPU time | Longest, ms | Longest with pauses and preemption, ms |
|---|---|---|---|
| Before | 180 | 81 | 110 |
| After, three runs | 2; 3; 15 | 11; 15; 22 | 33; 33; 60 |

Young collections pause all threads for 4 to 8 ms on average, three to five times a second, because a query of 110 cells allocates about 200 KB. With a young generation of 384 instead of 160 MB
there were 36 pauses instead of 81, and neither the rate nor the p99 changed. That run, under the profiler, had 29 turns above 10 ms, of up to 24. The size was not adopted.

**A node's death still causes long turns.** With cold code and two saturated survivors, 289 turns in 20 s exceeded 10 ms, and the longest took 100 ms. Many were passes over all replicas, of which each failed check of the
dead peer started one. An index by leader replaced that pass; the run was not repeated. The rest is the Raft work of 800 elections and 2,500 demotions.

**Not built: flushing replicas in slices.** A Raft step can send a message, and the probe state that it depends on is stored by the flush. Today both happen before the turn's output leaves.

## Queries per core

The most answers per second and core in steps of 5 s, on one node. The two pairs ran alternately.

| Queries | 2 cores | 8 cores |
|---|---|---|
| One cell, of 12; before these changes | 16,200 | 18,800 |
| 110 cells, first pair | 740 | 760, not saturated |
| 110 cells, second pair | 660 | 820 |
| 110 cells, earlier runs | 680 | 410 |

In the run with 410, every part of the profile was slower alike, the owner thread too, so the host was probably the cause. No lock showed in any profile but one:

**The samples of queries thrashed.** Above about 600 queried cells they exceed their budget. Each scan then added a query and evicted another under one lock, and each collection copied those.
A sample that has lost a query now keeps its size, and regrows slowly. Recording scans fell from 6.7% of the loops' time to 3.2 to 3.8%; the same runs also began to overwrite queries in place.

**Open: the loops wait for a core while another is idle.** Beside two nodes of 2 cores, an overloaded node of 4 used only 2.1 to 3.5 cores. Its loops waited for a CPU for 3 to 7 s in each 5 s,
summed over the four. In two steps in which `taskset` bound each loop to a core, they waited 2.2 and 1.7 s, and the node answered 24% and 22% more than in the step before. That is too little evidence for a default:
other processes may have used those cores, a bound loop cannot avoid a busy owner thread, and the threads that it starts inherit its core.

## Confirmation

On that overloaded four-core node, the code of confirmation took 1.8% of the CPU time. It sent one probe per 32 queries, whose socket calls are an estimated 1% more.

With 110 local cells per query and no peers, confirmation took 10% of the loops' time. Keeping a cell's state between rounds, with a direct reference to its probe state, made that 9%. The hope was half;
the remaining cost is the first cache miss on each object. The change also showed that a pull could confirm the scan of a cache which had replaced the pulled one, if that took under 20 ms. It no longer can.

**The loops share their probes.** On virtual machines with a tunneled network, a wide query caused 20 to 25 packets of about 100 us each. Each loop probed by itself, and at once while it was under 40% busy.
A node now has one probe in flight per peer, for at most 3 ms, and the next carries those of all loops. A longer tick would also delay an idle node. One sending loop per peer would add two handoffs to every probe.

Three simulated nodes of four cores, with a round trip of 3 ms:

| Queries/s | Probes/s, separate and shared | p99 in ms, separate and shared |
|---|---|---|
| 1,800 | 1,786; 1,292 | 6.5; 9.1 |
| 6,300 | 6,323; 1,911 | 6.7; 9.3 |
| 20,400 | 19,038; 1,970 | 7.0; 9.6 |

So it trades up to one round trip for packets. Three real nodes of two cores on loopback, in one run each, had the same rate and CPU time at 45,000 to 75,000 queries/s, with a quarter fewer probes per query at the highest.
The p99 was 17, 30 and 313 ms with separate probes, and 19, 37 and 36 ms with shared ones. The two were not compared on a real network.

## Writes

Upserts in large batches into one node, with 16 ID shards:

| Cores | Points/s | Per core | Turns above 10 ms in 6 s | Longest, ms |
|---|---|---|---|---|
| 2 | 46,000 | 23,000 | 60 | 63 |
| 4, before | 76,000 | 19,100 | 179 | 61 |
| 4 | 82,000 | 20,500 | 149 | 33 |
| 8 | 92,000 | 11,400 | 198 | 26 |

Each ID shard used to build its batch for up to 20 ms, and all did so in one turn. A batch now takes at most 5 ms, and the shards share slices of 1 ms. That halved the longest turn. Its cost in a wide tree,
where a batch then has fewer rows, was not measured. The remaining long turns apply the entries that one sync has committed.

**The owner thread limits writes from about 3 cores on.** It does a third of the work of batches, about 9 us per point, and half of that of single writes. The profile is flat: applying takes 28%, building batches 30%,
the cells' answers 9%, and routing, the largest piece that a worker could take, 8%. Filling 8 cores needs several owner threads, which would have to share the log, the map and the order of writes. Several nodes per machine
do that today.
