# The slow seconds of a hotspot

## Problem

On 24 one-core nodes, a jump with 5,000 writes/s failed no request, but half of its seconds had a p99 above 25 ms, and some runs had 1 to 3 s. A hot cell's split took
22 to 37 s. The earlier guess was a lack of CPU time. At that load the largest causes were the JVM's. At 40% of the measured highest rate, CPU time is short too.

## The first profile of 24 nodes

Commit 100204ef, 2 million `drives` points, one run on a 32-vCPU Zen 5 virtual machine. Entries are percent of the nodes' CPU time.

| Work | Uniform, 22,000 queries/s | Uniform, 74,000 | Jump, 22,000 |
|---|---|---|---|
| Scans | 22 | 48 | 18 |
| Sending, receiving and `epoll_wait` | 28 | 25 | 18 |
| JIT compilers | 12 | 2 | 19 |
| WAL thread and Raft passes | 12 | 6 | 11 |
| Builds and splits | 0 | 0 | 15 |
| Cores in use | 9.0 | 16.5 | 19.9 |

A uniform query cost 480 us at 22,000 queries/s, 297 at 50,000, 199 at 90,000 and 177 at 110,000. At a low rate each query has its own probe and wake-ups, and the writes
and the compilers cost the same at any rate. So CPU use says little about the remaining capacity, and the highest rate was far above the guess of 55,000.

The profile did not explain the tail. A log of event loop turns above 7 ms, beside the JVM's logs of compilations and pauses, did. Those runs had five nodes,
500,000 points, 5,000 queries/s and 3,000 hot writes/s, on a busy machine. Each figure below is from one run.

## The first cache discarded the scan kernels

Single scan tasks took 50 to 350 ms for seconds after a node's first cache. C2 had compiled the kernels for the class of mapped segments, and a cache's native memory
has another class. All seven kernels that read a segment were discarded, and uncompiled vector code is a thousand times slower.

| Option | Result |
|---|---|
| Warm up with both classes | Not tried. Every load would test the class. |
| **`reinterpret` each mapping, which gives it the class of native memory** | No such kernel was discarded on five nodes, against all on each node that got a cache. The worst second of a jump or split fell from 328 to 553 ms to 139 to 164. |

A cache's memory also had no huge pages, because `Arena.allocate` touches it before the advice. That was fixed without a measurement of its own.

## Young collections of 20 to 25 ms

Half of a pause scanned dirty cards. The table of recent writes held references, so each write dirtied a random card with 128 of them. It now holds indexes into a list.
The five nodes of one run had different options:

| Table | Young generation, tenuring threshold | Pause: median, 90th percentile (ms) | Of that, cards (mean) | Pauses of an import, sum (s) |
|---|---|---|---|---|
| References | 160 MB, 1 (before) | 21, 25 | 7 to 10 | |
| References | 32 MB, 0 | 8.7, 21 | 8.0 | |
| References | 32 MB, 0, concurrent refinement | 8.2, 20 | 4.8 | |
| Indexes | 160 MB, 0 | 14, 19 | 3.7 | 0.6 |
| Indexes | 64 MB, 0 | 7.9, 19 | 1.6 | 0.8 |
| Indexes | 32 MB, 0 | 5.6, 11 | 1.4 | 1.1 |
| Indexes | 32 MB, 1 | 6.0, 10 | 1.4 | 1.6 |

A smaller young generation alone [had not helped](jit-and-gc.md#pauses-under-a-write-burst), because mixed collections rescan the table. The choice is 48 MB per core and a threshold of 0, with
which the median was 6 to 8 ms. The price is about 0.3 s more of pauses per node in an import of 500,000 points.

The load generator paused for 3 to 14 ms about once a second at 6,000 queries/s, which counted as the cluster's latency. Its young generation is now 512 MB.
**That part of any gain is the benchmark's, not the server's.**

## Priorities

A script changed the threads' scheduling every 1 to 3 s within one run.

| Variant | Result |
|---|---|
| Compilers, builds and plans in `SCHED_IDLE` | The event loop waited for the core 7% of the time instead of 14 to 20%. But three of eight seconds had a p99 of 200 to 370 ms, each when code was discarded and C1 got no time. Rejected. |
| The same threads at nice 19 | Nearly as short waits. Rejected, since a saturated node would never compile or build. |
| **C1 at normal priority** | Follows from the first row; not measured alone |
| **A time slice of 0.5 ms for the event loop** | The p99 was lower in 12 of 18 adjacent pairs of seconds, by 2.5 ms at the median. A second run showed no clear gain. |
| The same for the WAL thread too | Worse in most seconds |
| **G1's marking at nice 7** | At equal priority, turns took twice their CPU time during each cycle, and the node with the most cycles caused most slow seconds. Not measured alone. |

## Confirmations

A query of two cached cells waited for two pulls in sequence. Its second cell now uses any pull that has started since the query did, unless the query has seen a departure.
That is equivalent to starting both scans at once. A follower also no longer holds a batch of pulls until its probe tick. Neither gain was measured alone.
The simulator detects a scan that uses a pull from before its query. It did not detect the missing exception for departures within 500 s, so `QueryExecutionTest` checks that.

## Splits

The plan needs 1.1 s of CPU time, and took 5 to 7 s at nice 10, beside C2 and the builds. At nice 5 it took 3.3 and 4.3 s in two runs on five nodes, and the split 7.7 and 8.6 s instead of 10.3 to 16.2. That did not hold on 24 saturated nodes.
The classification of the moving points stays at nice 10, because all caches start it at once.

## The table on 24 nodes

[The manual](../docs/performance.md#hotspots) has the runs of e0394e1b, on a separate 32-vCPU AMD EPYC virtual machine with 8 generator cores. There was time for one run per row, not three.
`drives` had seed 8201, 8203 on 16 nodes and 8204 with many cells; `towns` had 8202 and 8205. `alternating` ran on e3a4d398 with seed 8101.

- The ramp and the faults used the jump's highest rate on a new cluster. The four faults ran in sequence, so the last three found the hotspot cached and split.
- `peak` should take 70% of the highest rate of 0.6.0. That was not measured; 48,000 queries/s is the load of an earlier run of that release. On `towns` it saturated the nodes before the hotspot.
- The leader's cost with 4 and 20 caches, and the cost of stripes under uniform load, were not measured again.

| `jump`, `drives`, seed 8201 | 100204ef, 40 s | e0394e1b, the first 40 s |
|---|---|---|
| Highest rate; load (queries/s) | 90,000; 36,000 | 132,000; 52,800 |
| Seconds over 25 ms, of 38 | 22 | 25 |
| Worst p99 of a second (ms) | 185 | 1,712 |

The builds differ in many other changes and in the generator's options. The newer one got 47% more load, while the hot writes cost each cache as much as before.

An earlier series on e3a4d398, with seeds 8101 to 8104, had these results:

| Test | Result |
|---|---|
| `jump`, `drives` | The highest rate was 114,000. The run reached its time limit before its report. |
| `jump`, `towns`, at 45,700 queries/s, a rate taken from `drives` | 235,772 queries failed, from the 14th second on. The splits took 8.4 and 8.9 s. |
| `many-cells`, at 70% of 24,200 | No failure; p99 45 and 31 ms. The busiest node was saturated, at a mean of 66%. |
| `peak`, 16 nodes, at 70% of that build's 149,500 | No failure; p99 50 and 705 ms |
| `pause-relay`, `kill-leader` | Met |

## Open

- Each first event on a node, such as a split, discards 30 to 90 other compiled methods. The event loop is then slower for a few seconds, while C2 and the compaction take their shares.
- Every cache builds its own segments, and rewrites them at a split. That was 13% of the CPU time in the jump. Shipping built segments is the next thing to try.
- The seconds with a p99 of 0.5 to 4 s on 24 nodes recur about once per split. They and an overload on `towns` were [traced on 18 nodes](hot-cell-splits.md), and remain.
- With many cells a query visits 23 of them, and the busiest node saturates at a mean load of 73%. It probably coordinates the hot queries.
