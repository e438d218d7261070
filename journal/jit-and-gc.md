# The JIT compiler and the collector on a one-core node

A compilation or a collection takes its time from the queries. All runs: 4 one-core nodes, 1 million `drives` points, four
clusters side by side on a 32-vCPU machine. Each started 15,000 queries/s right after the import.

## Compiler options

| Options | Runs | C2 time per node | Seconds with refused queries | Server CPU per query at 28,000/s |
|---|---|---|---|---|
| Default inlining | 1 | 28 s | 14 | 123 us |
| No inlining of protocol code (the previous choice) | 2 | 18, 14 s | 10, 12 | 125, 125 us |
| Protocol code compiled only by C1 | 2 | 12, 11 s | 8, 12 | 128, 123 us |
| **Smaller inlining limits everywhere** | 2 | 9, 9 s | 6, 4 | 120, 116 us |

The guess that protocol code needs inlining was wrong. Between two turns the scans evict it from the caches, so its size
matters more than its instruction count. The kernels are unaffected, because the Vector API forces its own inlining.

## Start-up

A node on one busy core needed 7 to 12 s. Class loading took about 1.5 s, and warming up the whole search 5 s or more. Warming
up only the kernels, with lower compile thresholds, takes 1.7 s ([scan kernel](scan-kernel.md)).

The JDK's AOT cache was tried and not adopted. With it one start took 7.2 s, against 6.9 to 12.1 s in five starts without. The
incubator module of the Vector API disables its archived module graph, it holds profiles but no compiled code, and each jar
and JDK would need a training run and a 40 MB file.

## Collector

| Observation | Change |
|---|---|
| Remark pauses of 18 ms, of which 17.8 unloaded classes and compiled code | `-XX:-ClassUnloadingWithConcurrentMark` |
| Young pauses of 4 to 14 ms with a goal of 10, most of it copying | A goal of 5 ms, and promotion after two collections |
| After an import of 22.5 million points per node, a heap of 5 GB with 160 MB live evicted the page cache: p99 216 ms, against 19 after a restart | `HeapTrimmer` |
| The serial collector: 117 against 116 us per query, and a longest pause of 155 ms | None |

Pauses during a bulk import still reach 40 to 170 ms.

## The tail at 10 million points

At 17,000 `drives` queries/s on 4 nodes, p99 was 37 ms and then 16 ms in two runs. In most of the slowest seconds, segment builds took
17 to 32% of a core, G1's concurrent threads 13 to 16%, or C2 10 to 16%. `HeapTrimmer` kept shrinking a busy node's heap to 256 MB,
which G1 then marked and expanded again. Two clusters ran side by side for 96 s, and the priorities alternated every 4 s.

| One-second p99 in ms: 80th percentile, highest | Trimming above 400 MB | **Above 1 GiB** |
|---|---|---|
| Builds at nice 4 | 13, 39 | 8, 26 |
| **Builds at nice 10** | 6, 32 | 5, 11 |
| C2 at nice 10 too | 6, 12 | 8, 12 |
| p99 and p99.9 of the whole run | 8.3, 23 | 6.1, 15 |
| G1 marking, share of a core | 0.9% | 0.3% |

The heap of a busy node stays at 500 to 700 MB instead of 256 to 360. An idle node still trims above 400 MB.

## Pauses under a write burst

Four one-core nodes on a shared Zen 5 machine ran `towns` at 7,000 queries/s, with a hotspot and 5,000 writes/s, at 90% CPU. A node
allocated 130 MB/s, a quarter of it in builds. G1 could not meet its goal of 5 ms and shrank eden to 30 MB, but a pause does not shrink
with it.

| Per hotspot phase of 14 s, all four nodes | Runs | Young pauses | Median, ms | GC share of the CPU |
|---|---|---|---|---|
| Previous options | 3 | 166 to 224 | 8 to 11 | 3.8 to 6.6% |
| **Young generation of 160 or 192 MB, promotion after one collection, no concurrent refinement** | 4 | 23 to 37 | 9 to 14 | 0.3 to 0.7% |

The three options were not measured apart, and two of those runs also had C2 at nice 8. With them the median one-second p99 of a phase without a split was 19 and 24 ms, against 29.
The price is a minimum heap of 512 instead of 256 MB. Pauses during an import reached 146 ms.

One run each at 10,000 queries/s, where the hotspot saturated the nodes, decided against the other collectors:

| Collector | Queries per CPU-second: steady, first hotspot | Pauses |
|---|---|---|
| **G1** | 3,300, 2,700 | Up to 66 ms |
| Serial, 128 MB young | 3,700, 2,730 | Median 15 to 17 ms, up to 94; a full collection is unbounded |
| ZGC | 3,430, 2,390 | Up to 19 ms, since its threads wait for the one core |
| Generational Shenandoah | 3,090, 1,760 | Up to 19 ms |

## Compilation, again

C2 takes 3 to 12% of the CPU in a node's first two minutes. A hotspot's arrival discarded 2 to 5 compiled methods per 4 s, and the
first split 70.

| Option | Result |
|---|---|
| C2 at nice 8 | The same p99 and up to 11% more CPU per query in two runs, since slow code runs longer |
| C2 at nice 5 and 10 after a restart, at 3,000 queries/s | The backlog lasted 1 to 3 s and 4 to 6 s, against 3 s |
| No speculation: `PerMethodTrapLimit=0` | 4 to 9% more CPU, and the same p99 |
| AOT cache | Ready 0.5 to 2.1 s sooner in 6 of 6 pairs, about 13%. On a slow machine the first 6 s had no failed query, against thousands; on a faster one they did not differ. |
| A class-data archive alone | Ready 0.4 to 1 s sooner |

The AOT cache is documented but not the default: it needs a training run and an orderly stop for each jar and JDK, and the incubator module
still disables class linking.

In about 1 of 150 starts, C2 compiled `foldMinima` with a virtual call on its loop variable, so it kept allocating. The warm-up then
waited 15 s and skipped the remaining kernels. With the loaded vector as the receiver, 600 starts took at most 1.7 s.

The young generation, the tenuring threshold and the priorities have [changed since](slow-seconds.md).
