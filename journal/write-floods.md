# Queries beside a flood of writes

## Problem
The target is a query p99 of 25 ms beside 40,000 single writes/s. One run on three new one-core nodes gave 264 ms, measured in the flooding process.
**The target is still missed, and the server is unchanged.** This entry records what the queries wait for, and what was tried.

**Method.** Three new one-core nodes held 300,000 `drives` points. One Java process sent the flood, with up to 50,000 open writes, and 2,000 queries/s. A second one sent
2,000 queries/s and no writes. Both shared a fourth core, on which the flood had a lower priority, and used only C1. The warm-up took 8 to 16 s. No answer was checked.
The host's speed varied: loading the points took 8 s in the early runs, and 12 to 18 s in the later ones.

## The generator's own delay
| Run, while the host was fast | p99 in the flooding process | Its longest collection (serial) | p99 in the second process | Writes/s |
|---|---|---|---|---|
| 8 s, on restarted nodes, with a profiler on one | 593 ms | 600 ms | **24.5 ms** | 4,700 |
| 8 s, with traces | 504 ms | 476 ms | **39 ms** | 6,900 |
| 32 s, with the variants below, and one split | 504 ms | 605 ms | **27 ms** | 7,400 |

So the p99 of a flooding process is the pause in which it copies its open writes. `tools/query_benchmark.py` now also sends queries from a second process.

## What a query waits for
The second run traced the turns and the confirmations of all nodes.

| Cause | Finding |
|---|---|
| Saturation | The event loops ran for 55 to 67% of the time, and waited for their core for another 26 to 28%. C2 took 19 to 25%, and the log thread 5 to 9%. |
| Long turns | 26% of the loops' busy time was in turns of over 4 ms. By CPU time it was 11%, so other threads prolong most of them. |
| The probe's round trip, which waits for turns on two nodes | 4.9 ms on average, and over 16 ms in 3.6% of the rounds |
| The tick of the probes | 0.9 ms on average |
| Unapplied entries | 20% of the rounds, for 0.8 ms on average |
| ReadIndex after an answer with an uncommitted index | 0.6% of the rounds, for 24 ms on average |
| The nodes' collections | 4 to 16 ms, about twice per second on each |
| A split, in the third run | The p99 of its seconds was 27 to 71 ms. That of the other seconds was 8 to 34 ms, with a median of 13. |

The rate of the writes stayed near the throttle's minimum of 2,500 rows/s per core. That is about a quarter of a core in batches, but most of a cold core in single writes.
So the throttle has nothing left to yield while the node compiles or splits a cell.

## Tried, and not kept
In the third run the variants alternated every second, so each has four seconds. Those of the split dominate the differences.

| Variant | p50, p90 in ms | p99 of each second | Writes/s |
|---|---|---|---|
| Unchanged | 1.8, 6.3 | 9; 27; 13; 12 | 8,100 |
| The Raft passes of ID shards in slices of 1 ms | 1.9, 9.4 | 28; 10; 54; 10 | 8,700 |
| A flush of the sockets before the Raft passes | 1.8, 7.0 | 12; 13; 29; 10 | 8,600 |
| A write tick of 4 ms | 2.7, 12.4 | 21; 13; 77; 12 | 8,500 |
| All three | 3.4, 11.6 | 22; 14; 12; 38 | 7,200 |
| The first two, and a tick of 96 ms | 1.4, 7.3 | 12; 15; 32; 15 | 7,200 |
| Half the minimum rate | 1.8, 6.8 | 19; 7; 15; 22 | 5,500 |
| The first two, and half the minimum rate | 1.5, 5.5 | 10; 10; 8; 17 | 5,300 |

Half the minimum rate would also limit 5,000 hot writes/s on three or four nodes. So another build lowered the rate, to a quarter at most, only while writes waited,
the loop was over 70% busy, and scans took under half of that time. It ran alternately with the unchanged one, on the slow host. The first two pairs had 7,000 queries/s.

| Pair | p90, ms | Unchanged | p99, ms | Unchanged | Writes/s | Unchanged |
|---|---|---|---|---|---|---|
| 1 | 87 | 136 | 1,257 | 751 | 1,300 | 1,100 |
| 2 | 72 | 140 | 1,677 | 1,948 | 1,500 | 4,800 |
| 3 | 41 | 79 | 67 | 1,124 | 1,600 | 3,200 |
| 4 | 105 | 2,802 | 854 | 3,450 | 900 | 3,800 |

**These runs are weak evidence.** The generators' core was saturated, the flooding process stalled for seconds, and its queries failed in both builds. A ninth run, which switched the rule every 3 s, had the same defects.
The p90 was lower in each pair, but the loops stayed runnable for about 90% of the time at a quarter of the minimum rate. The share of the scans therefore does not show whether writes saturate a cold node,
and the rule could starve hot writes. It needs runs with a core for each generator, and beside a hotspot.

## Not built
- A waiting write holds dozens of objects in the Java client. Creating them only when it is sent would shorten the pauses of a flooding application.
- A round whose target index is uncommitted could end once the replica has applied that index, if that precedes its ReadIndex.
