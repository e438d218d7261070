# Why a node needs a minute of load

## Problem

Searches for the highest rate often ended at twice a rate that had failed at first, and several reached their limit of trials.

## Cause

Four one-core nodes with 1 million `grains` points ran with AVX2 on a busy Zen 5 virtual machine, and logged their compilations. Each figure is from one run.

- C2 compiled 4,100 methods and C1 13,000 in a node's first 100 s. No package had a tenth of the compiled bytes, and about a fifth of the tasks were repetitions.
- That takes 7 to 11 s of CPU time. C2 runs at nice 7, so it gets 16% of a busy core, and needs **50 to 60 s**. Until then a query costs up to twice as much.
- Thresholds count calls. At a low rate, the 9% of the queries with further cells and the write path stay uncompiled for minutes.
- The first real writes discard compiled code. The benchmark's warm-up only rewrote points with their own vectors. After 30 s of it at 24,000 queries/s, the first four seconds with deletes and moves had a p99 of 0.6 to 1.6 s.
- The first cache and the first fan-out repair each discarded about 20 methods of the query path.

The same cluster cost 160 us per query after 30 s, and passed trials at 43,500 and 52,500 queries/s, about 76 us, after 100 s.

## Changes

| Change | Reason |
|---|---|
| A rate search warms up with the workload's own writes, and `tools/query_benchmark.py` does so for 60 s | The trials then measure compiled code. **This changes the benchmark, not the server.** |
| After a failed rate has passed, the search grows by 10% instead of doubling | Each doubling overloaded the nodes, and took five trials to undo. |
| G1 marks at a fixed 60% of the heap | Marking has a low priority, so it takes 0.3 to 2 s. The adaptive threshold fell to the live size, and a node started a cycle every 7 s, followed by six mixed pauses. |
| A cell overwrites its sampled queries in place | A young collection promoted 2.4 MB, of which the samples were about half by their size. |

The effect of the last two on the highest rate was not measured; the machine's noise was larger.

## What did not help

**The time to compile was not shortened.**

| Option | Result |
|---|---|
| No safepoints in counted loops, and no partial peeling, unswitching or multiversioning | 6.56 instead of 6.65 s of C2 time in a benchmark of the search |
| A higher priority for C2 | [Tried earlier](jit-and-gc.md#compilation-again). It trades the length of the warm-up for its depth, and a process cannot raise the priority again without privileges. |

Not built: synthetic queries and writes through a private cluster at start-up. They would cost each restart the same 10 s of CPU time, with profiles that real traffic would partly discard.
