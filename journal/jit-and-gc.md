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
