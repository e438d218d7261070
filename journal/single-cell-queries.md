# The coordinator's share of a cheap query

## Problem

After [routing](routing-by-cell.md), the profile of a node was flat: the coordinator, the bookkeeping of scans, the codec, RPC and the sockets took 3 to 8% each.
A query waits for milliseconds in the scan queue and for its confirmation, and the scans evict its objects meanwhile. So its cost follows the number of objects that it touches.

## Method

A new JVM compiles for over half a minute, which hides such differences. So four nodes and a closed-loop client ran in one JVM on four cores, with real sockets and files.
The figures are the CPU time of the nodes' threads, and shares of a profile. The machine, a Zen 5 virtual machine, was heavily loaded by other work, and its speed
varied by 1.5 times. The time relative to the scans of the same run is steadier than microseconds.

## Changes

Each row is one profile on 1 million `grains` points, before and after that change.

| Change | Effect |
|---|---|
| A further cell is priced by the share of such cells that recent queries had pruned, so a coordinator keeps those that it has. Before, its own queue made it send a test of 11 us to another node. | Tests, coordinator, codec, RPC and sockets: from 0.72 to 0.61 times the scans. This profile also has the byte codes of routing. |
| `HomeScan` answers a query of one cell, and hands any other to `QueryExecution`. | Coordinator: from 5.2 to 4.0% of a node; 0.9 KB less allocation |
| The codec creates no lambda per added component, and one view per message. | From 5.2 to 3.7 to 5.1%, which is within the noise; 0.4 KB less allocation |
| A voter's further scan uses a probe that has started since its query did. | Confirmation in queries of 114 cells: from 11.9 to 9.0% |
| A further node costs a message and one scan in the cover, because the scans of one request narrow each other's ball. | In the simulator's far queries, a weight of that size gave a fifth fewer scans, and a p99 of 38 to 45 instead of 52 to 57 ms. |
| The sample of co-visited cells routes fewer queries if they are wide. | It took 12% of 16 nodes with such queries. It now routes 5 of them instead of 32; not measured again. |

All changes but the last, with those of routing, in three alternating runs. The scan is the same in both builds.

| | Before | After |
|---|---|---|
| `grains`, 1M, 100 writes/s: us per query | 103, 118, 122 | 89, 84, 80 |
| Everything but scans, tests of bounds, writes and collections, relative to the scans | 1.19, 1.22, 1.25 | 0.85, 0.71, 0.83 |
| KB allocated per query | 8.7, 8.9, 9.1 | 6.2, 4.4, 4.5 |
| 114 of 446 small cells, none with a neighbor: us per query | 1,262, 1,173, 1,115 | 1,126, 980, 897 |

**The goals were missed:** to halve the work outside the scan, and 5 us per further cell.

## Against FAISS

The same method with 580 writes/s, after the lookup-table codes of the scan. FAISS IVF ran next, on one of the same cores, with the better of two list counts at recall 0.999.
Before each run, 500 answers were checked against a linear scan, and none was wrong. The seeds were 77, which the work above had used, 911 and 912.

| us of CPU per query | Nodes | Client | FAISS | Ratio |
|---|---|---|---|---|
| `grains`, 1M | 79, 98, 107 | 15, 18, 19 | 86, 78, 101 | 1.1, 0.8, 0.9 |
| `arcs`, 1M | 53, 51, 69 | 11, 10, 14 | 98, 85, 61 | 1.9, 1.7, 0.9 |
| `drives`, 1M in clusters of 1,000 | 48, 62, 59 | 11, 14, 13 | 74, 66, 75 | 1.5, 1.1, 1.3 |
| `drives`, 1M | 54 | 9 | 184 | 3.4 |
| `towns`, 1M | 81 | 13 | 437 | 5.4 |
| `grains`, 3M | 259 | 37 | 85 | **0.33** |

In the third run of `arcs`, routing fell back to the float32 tables, as it did whenever the last block of codes had one ball. After that was fixed, the seed took 53 and 51 us.
That run and the one of `towns` also allocated 10 KB more per query than all others, for a reason that was not found.

On `grains` the scans take 35 to 40%, the writes 12 to 16%, routing 10 to 12%, and the tests of further cells 5 to 10%. At 3 million points a query visits 3.1 cells instead of 1.6, and the scans
are only 23%. Those tests take 14%, routing 14%, and the planning of fan-out repairs, which follows an import, 11%.

With 16 nodes on the four cores, the query of 114 cells took **2.9 ms**, of which the sockets were 28%. Each node then had too few queries to share messages.

## Confirmation on nodes with several cores

Three alternating runs against an unsafe build that confirms nothing, with 500,000 `arcs` points, on four cores in all.

| Nodes | us per query | Without confirmation | Share of the confirmation |
|---|---|---|---|
| 2 with 2 query loops each, nearly saturated | 37, 42, 43 | 36, 38, 39 | 3, 9, 9% |
| 3 with 4 query loops each, each loop with under a fifth of a core | 58, 59, 62 | 50, 48, 48 | 12, 18, 23% |

A loop's probes depend on time more than on its queries, so the second row overstates a saturated node. A saturated node of four cores was not measured.

## What failed

| Option | Result |
|---|---|
| Learning the cost of further scans from their measured time | Shared passes make expensive scans look cheap, and a test of their affinity failed. The share of pruned cells has no such feedback. |
| No test of bounds on the event loop, so that the scan's pass does it with warm caches | The same CPU time on cells of 90,000 points, and one more wait in the queue |
| The compiler's default inlining limits | A fifth less in the coordinator, codec and RPC, relative to the scans, in one run. It [triples the compilation](jit-and-gc.md). |
| An array of the balls' owners, and a test of bisectors without a square root | No gain in the median or the tail of routing, in one noisy run |

## What remains

A further cell still costs 7 to 9 us, all included, in a chain of cache misses: its replica, Raft state, store, snapshot, parts, load, departures and round. No step has over a sixth.
Probes that list only changed cells would save at most a tenth. One flat record per cell and event loop, with its bounds inline, could save about a third.
