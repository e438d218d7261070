# The tail latency and the failures of a hotspot

## Problem

[A hot cell's splits](hot-cell-splits.md) had seconds with a p99 of 1 to 4 s, and `towns` failed queries. [The scans and builds](hot-scans.md) are one part of that. This entry has the others.

## Method

A patched build logged a histogram per second of each wait of a query, every event loop turn over 8 ms with its CPU time and stack, and the JVM's safepoints. *Small* runs have 10 or 11 one-core nodes,
2 million points and 5,000 hot writes/s, on a shared machine whose speed varied by a factor of 1.8. *Large* runs have 16 or 24 nodes on a separate machine with AVX2, at rates that a faster machine had given.
**Each figure is from one run**, unless two are listed. No checked answer was wrong.

## Where a hot query waits

| Run, second of the jump | Event loop's share of the core | Its wait for the core | p99 (ms): client's queue | Confirmation | Scan queue | Whole attempt |
|---|---|---|---|---|---|---|
| Small, `towns`, 14 | 57% | 20% | 0 | 31 | 4 | 38 |
| Large, `drives`, 20 | 70% | 21% | 0 | 38 | 19 | 55 |
| Large, `towns`, 35, overloaded | 65% | 27% | Shed | 55 | 19 | 75 |

The tail is the confirmation's. A pull passes the cache, a follower and the leader, so a stall of one of two nodes delays the scans of many caches.
In a small run, 88% of the time of the pulls over 20 ms coincided with a long turn or a collection on the leader or the follower.

Throughput did not fall in an overload through wasted work: under 2% of the scans were repeated, and under 2% of the queries refused or hedged. No core was idle either.
The threads of low priority took 20 to 30% of each, in whole scheduler ticks of 4 ms.

## Stalls

| Cause | Evidence | Change |
|---|---|---|
| The plan of a split was the first caller of the geometry's vector kernels, which allocate until C2 has compiled them | The leader had 440 pauses in 44 s, up to 30 per second, against 70 to 90 on the other nodes | They are compiled at start-up. The leader then had 73. |
| The event loop closed the arenas of replaced segments, which waits for a safepoint of every running thread | Turns of 25 to 110 ms with under 5 ms of CPU time, mostly after a seal | `SharedArenas` closes them on its own thread |
| A cache copied each built segment in one call, without a safepoint | Pauses of 73 and 91 ms, which mostly waited for that thread | It copies 256 KB at a time. The longest pause was then 29 ms. |
| A plan took the leader 2.1 to 2.5 s | The p99 was about twice as high during a split | A cell with caches samples a quarter as much. A plan took 0.7 to 1.0 s, and a query then needed 1.42 scans instead of 1.46. |
| After a split, coordinators sent the second scan to another cache if that seemed 3 ms faster | 5 to 21% of the queries in the seconds after a seal, each with a message and a further pull | A coordinator scans its own copy of a cached cell. The share was then under 1%. |

With the first three together, a small run on `towns` had 25 and 24 of 43 seconds over 25 ms, against 30 before, and a worst second of 182 and 103 ms, against 166. That is within the machine's noise.

## The clients' order

Newest-first keeps answers fast in a lasting overload. But the oldest query then expires once the overload has lasted 5 s, however small it is, and from then on every query that waits 10 ms fails.
In FIFO order a query expires only when the backlog is 5 s of work, which takes an excess of 10% about 50 s.

| Option | Result |
|---|---|
| FIFO until a query has expired | Not run. With a timeout of 0.5 s, answers would take 250 ms at the start of each overload, against a target of 50. |
| FIFO until the wait reaches a fixed share of the timeout | The same target allows a fiftieth, which is 0.2 s by default. The backlog after a seal is longer. |
| **That, and only if the backlog's growth would make queries expire within 10 s** | Nothing changes with a timeout of 0.5 s. A simulated overload of 6 s fails no query instead of 3,581, and its p99 is 1.6 s instead of 4.8. |
| **In addition, a cell with caches stays in order until a query has expired** | Without it, a seal in a large run still gave 1.4 s, which drained too fast for FIFO order. Not measured alone. |
| **Overtaking needs only a congested node, not its report of an overload** | The p99 of a simulated overload of 2 s fell from 50.1 and 51.1 ms to 47.7 and 47.4, because the first 100 ms had waited for that report |
| A target delay of 12 instead of 14 ms in an overload | 48.8 and 49.8 ms. Not adopted, since a hotspot's backlog needs the throughput. |

The rule that new queries keep overtaking while the backlog shrinks is gone. The price is latency in a small, lasting overload: at an excess of 20%, answers take up to about 3 s until the first queries fail.

## Splitting a hot cell

The guess was that a split through the hot ball costs more than it gains, and should be deferred. It was wrong. The split raised the scans per query from 1.03 to 1.38, but lowered the rows per query from 131,000 to 73,000,
and the scans' time from 270 to 220 us. Splits are therefore not deferred. With eight caches or more, the new cell's voters are preferably the donor's, which then need no caches.

## The size of the cache set

In the simulator's slow runs on 32 nodes, the set had 19 to 29 caches, where about 21 are needed. Clients of saturated voters report their demand in bursts, and each report that was a tenth above the provisioned rate added caches.

| Option | Caches on 32 nodes, six seeds | 128 nodes: longest wait (s) |
|---|---|---|
| **A saturated cell needs a growth of 30%** | 21 to 22 | 6.0, 6.7, 6.6 |
| A scan costs at most 1.25 times that on the cheapest voter until a cache serves | 17 to 23 | Not run |
| Both | 16 to 23 | 7.1, 7.0; a third run gave no result |

In two runs on 128 nodes the directory's leader changed at the jump, the caches were ordered after 4 to 5 s, and queries failed. A new planner has no history in which a share could have grown, so it waited for a sustained overload.
It now treats a saturated cell as a hotspot in its first 5 s. Why the leader changed was not found; it did not recur in seven later runs. The simulation of 1,000 nodes was not repeated.

## Not adopted, or not tried

| Idea | Finding |
|---|---|
| C2, builds and plans at nice 15 or 19 | Large, `drives`: 40 instead of 52 of 53 seconds over 25 ms, but splits of 22 to 29 s instead of 17. Small: 18 and 14 instead of 25 and 24 of 43, with splits 1.5 times as long. A node that shares its cores would hardly compile or build. |
| A short time slice for those threads | No gain. A busy thread still lost the core for whole ticks. |
| Two followers confirm a pull without the leader | Not built. They would have to commit an entry that both have stored, which changes Raft. It would remove about half of the stalls. |
| Many cells: less coordination on the hot nodes | Not changed. Three of 24 nodes were saturated. They coordinated 1,200 to 3,000 queries/s against a mean of 940, and scanned up to twice as long as the others. Callers leave a node only once it queues. |

## The table on a separate machine

[The manual](../docs/performance.md#hotspots) has the runs of 8e3eb30b, on a 32-vCPU AMD EPYC virtual machine with AVX2, 8 generator cores and 8 clients. They include the faster scans and builds.

| Test | Seeds, in the manual's order | Highest rate |
|---|---|---|
| `jump` | `towns` 9901 and 9905, `drives` 9903 | Searched on the same cluster, after a warm-up of 20 s |
| `ramp` | `drives` 9903 | That of the jump, on a new cluster |
| `peak` | `towns` 9906 and 9902, `drives` 9904 | Searched just before, with 0.6.0 (8351f2d8) and its own generator |

- The tool's separate step that compiles the write path was skipped for the new build. The ramp and the peak had 25 s of uniform load with writes before their test, which earlier runs with a given rate lacked.
- The virtual CPUs waited for the host for 637 s in all during seeds 9901 and 9902, for 83 s during 9903 and 9904, and for under 7 s in each other run. So the slowest jump and the slow peak on `towns` had a disturbed machine.
- The earlier runs had other seeds and, for the peak, a fixed 48,000 queries/s. The two tables are no alternating comparison.
- **The peak on `drives` ran out of CPU time.** Its uniform load took 126 us per query, which is all 16 cores, and the two hot phases took 200 and 308 us per answer. It was not profiled, so it is unknown
  how much of that rise is the hot scans, the caches' writes and builds, or the copies. The peak on `towns` with a wait of 5.7 s failed no query, since its queries stayed in order.
- There was no time for `many-cells`, the faults, or further ramps.
