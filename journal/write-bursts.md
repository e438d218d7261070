# The cost of a write in a burst

## Problem
On 16 one-core nodes, each of 5,000 additional writes per second into a hotspot cost the cluster 0.8 to 1.1 ms of CPU time. The goal was a third of that, with a write p99 under 100 ms.
**It was missed.** The changes below remove an estimated third of the cost, not two thirds.

## Method
Sixteen nodes shared 8 or 11 vCPUs, with a million `drives` points and 16 ID shards. The hot region had 13 caches, and 80% of 1,500 or 2,000 queries/s. The pacer was forced into its busy state, which
nodes with a core each reach by themselves. A generator replayed the writes of `hotspot-jump` for 3 to 5 s at a time, and deleted the new points in between, so no period has a split. Variants were switched in the
running cluster, in turn. The cost is the CPU time of all threads but the compilers, minus that of a period with only the 580 ordinary writes per second. That generator checks no answers.

This is not the test of the goal. It has far fewer queries, so it shows little of the slower scans, and no splits or compilation. Its cost was 0.46 ms per write.

The host withheld 30 to 60% of the vCPUs' time in all but one series. The nodes were then saturated, their write p99 was 0.1 to 0.7 s, and the variants differed by no more than their own runs. Only that one series, in which the hot region lay in two cells, is quoted as measured on real processes.

## Profile
One profile of each kind of period, by async-profiler, in us per additional write over all nodes:

| Work | us | Grows with |
|---|---|---|
| Segment builds | 98 | Copies of the cell |
| Sockets and the message codec | 119 | Ticks, and the clients' requests |
| Raft passes, the WAL and its thread | 77 | Ticks |
| Admission, batches and intents on the shard's leader | 38 | Writes |
| Applying to ID shards | 26 | Writes |
| Applying to the cell | 25 | Copies |
| Garbage collection | 21 | Copies |
| Scans; byte codes of buffered rows | 19; 14 | Hot queries; copies |

Each additional write caused 5.9 TCP segments, about 0.1 syncs, 1.2 context switches of the event loops and log threads, and 0.25 read confirmations by a leader. Rows per scan rose from 2,800 to 10,900 within 10 s.

**Roofline.** A tick of 48 instead of 24 ms saves 0.95 cores, so all work per tick takes 1.9. The rest grows with the writes or the copies: each of 16 copies builds a row about twice, at 2 to 3 us, and applies it in 1.6 us.
The rows of the table that grow with copies or writes add up to **about 220 us per write**, before any slower scan, and a third of this test's cost would be 153 us. The difference can fall below 220 only because a longer tick
also makes the ordinary writes cheaper, and it would reach 153 at a tick of over 100 ms. So the goal needs fewer copies, or segments that are built once.
At 20,000 hot scans per second, each 10 us that a scan loses to the denser region adds another 40 us per write.

## Ticks
Three alternating periods each, on real processes:

| Variant | CPU time, ms/s | us per additional write, by the medians | TCP segments/s | Write p99, ms | Query p99, ms |
|---|---|---|---|---|---|
| No hot writes | 3,271; 2,901; 3,079 | | 30,400 | 43; 38; 42 | 12; 11; 9 |
| Tick of 24 ms (before) | 5,900; 5,342; 5,367 | 458 | 59,600 | 65; 50; 51 | 25; 17; 18 |
| 48 ms | 4,420; 4,106; 4,582 | 268 | 45,800 | 117; 68; 75 | 16; 15; 18 |
| 24 ms; a sync tick of 8 instead of 4 ms | 5,182; 5,196; 5,151 | 421 | 57,900 | 69; 66; 58 | 20; 18; 16 |
| 24 ms; a cell has one entry and one confirmation in flight | 6,025; 5,295; 5,431 | 470 | 58,000 | 85; 55; 58 | 26; 17; 19 |
| 24 ms; two of a shard's four followers get its entries every 125 ms, or after 20 ms without a commit | 5,526; 5,360; 5,168 | 456 | 55,400 | 78; 56; 53 | 22; 18; 17 |

The limit of one entry in flight merged little, and put a second commit into the path of most writes. The delayed followers cost more syncs than before, since their entries no longer arrived on a tick.

Earlier runs of `jump` had a write p99 of 89 to 94 ms with the tick of 24 ms, so 48 ms would certainly miss 100 ms. **A node with a burst uses 36 ms**, which has two thirds of that gain: about 330 us per write, by interpolation.
Even that may take `jump` over 100 ms; it was not run. Ordinary loads keep their tick and their latency.

A cell's leader also takes the probes and writes of a burst on a tick of 2 ms. The simulator's `HotspotScenario` charges only messages, syncs and scans, and does not depend on the host. These are single periods of 2 s with 16 nodes, 16 ID shards, 13 caches, 10,000 queries/s
and twice the costs of `ethernet`. The additional writes overwrite points.

| Write tick; tick of the cell's calls, ms | us per additional write | Cores of the cell's leader | Write p50; p99, ms | Query p99, ms |
|---|---|---|---|---|
| 24; none (before) | 228 | 0.34 | 30; 50 | 10.8 |
| 24; 2 | 193 | 0.29 | 32; 51 | 11.2 |
| 36; none | 162 | 0.28 | 38; 64 | 10.4 |
| **36; 2** | 152 | 0.24 | 39; 62 | 11.5 |
| 36; 4 | 142 | 0.23 | 41; 63 | 10.6 |

The gain of that tick was not measured on real processes. `query_benchmark.py` ran once with each build, side by side on five nodes each, at 4,200 queries/s and under the same shortage of the host. Neither failed a request or gave a wrong answer.
In the two hotspots a node took 0.83 and 0.80 cores before, and 0.83 and 0.74 after, and the write p99 was 324 and 242 ms against 328 and 207. So that run shows no gain beyond its noise.

A call waits before the checks for evictions and repairs, so the wait is only a delay of its message. The throttle's burst grew from 25 to 37 ms with the tick, or its minimum rate would have fallen by a third.

## Builds and byte codes
Both changes leave the results bit for bit as they were. Each was compared with the old build in one process.

| Change | Before | After |
|---|---|---|
| The support table reads the new file in sequence, and keys, vectors and checksums have a loop each. `ScanBenchmark`, four consecutive periods of 15 s, us per write | 10.7; 10.3; 21.7; 11.1 | 9.6; 9.3; 20.9; 10.7 |
| Byte codes are encoded row by row. The median of seven rounds, ns per row, with AVX-512 and AVX2 | 407; 409 | 324; 363 |

A cell's replies no longer build a stream for an empty list, and a request's hash reuses its digest. The profile had 4 and 1 us per write for those, which is below the noise.

## Not built
| Idea | Estimate |
|---|---|
| Caches adopt the segments of a voter, matching rows by id and version | It saves about half of the builds, 50 us. But a source would send four to five times the bytes of the entries, which is more than the link of the 1,000-node test carries. |
| A node's cache pulls confirm the cell in place of a write's probe | 32 messages per tick and cell, about 20 us, and one step of the latency. A pull does not show that the leader can commit. |
| No lookup of an inserted key on the cell's copies | 7 us. A repeated write needs it. |
| The sync marker in the next batch | A tenth of the log thread. It would delay the detection of a damaged last batch. |
