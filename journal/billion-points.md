# A billion points on 134 machines

**Problem.** Release 0.5.0 served a billion `drives` points at 83,000 queries/s with a p99 of 90 ms, and failed 40 to 65% of the queries in a hotspot ([earlier runs](scale.md)).
Stripes, caches, imports by files and reads without clocks have since run only on one machine.

## What had to change before any run

| Finding, on one machine | Change |
|---|---|
| Each generator checked its own answers, so each generated the whole base: 3,800 CPU-seconds per generator at a billion points. | `bench-merge` checks all answers in one pass, after the machines are released. |
| A `drives` row took 3.8 to 4.0 us, a third of it in scalar loops. | Explicit vectors: 2.5 to 3.1 us, with identical rows. |
| The plan takes 216 s and 497 CPU-seconds, and several generators needed it before their load. | Generator 0 plans during the upload, as `coppice import` does. |
| The load could start before the ID shards had spread from the seeds. | The script waits until no rebalancing is pending. |
| A node's CPU time omits the kernel's and the tunnel's work for it. | Every machine records its CPU, memory and disk use each second. |

Routing was expected to limit an import, since an ID shard's leader meets all 20,000 clusters in random order. It takes 8 to 11 us per row in the full tree, or 17 s on 536 cores.

## The small cluster

**Question.** Do an import and queries work with 7.5 million points per node, within 16 GiB of memory and 32 GiB of disk, and how long does the import take over a real link?
The development machine has neither the disk nor the cores for more than one such node, and its loopback hides the cost of the 17 GB that each node sends.

**Size.** 16 nodes and 4 generators of four cores each, for at most 20 minutes. 120 million points in 32 ID shards give each node, shard and generator the share that it has in the large run.
Two constants of the build differ: `drives` has 4 scenes instead of 32, so that a scene is as dense as at a billion points, and stripes start at 16 nodes instead of 20.
