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

**Result.** One run of build d4f2e001, on AMD EPYC 9004 virtual machines, which took 24 core-hours.

The import took 221 s: 120 s for the ID shards, with the nodes 36% busy and writing 100 MB/s each, and 101 s for the 1,465 cells. That is 8,500 points/s per core of the nodes.
A node then held 15.4 to 17.4 GiB, and had 13 GiB of page cache. A query visited 23 cells and scanned 21,000 vectors, as it does at a billion points.

| Load, with 580 writes/s | p50, p99 (ms) | TCP echo | Node's CPU; its machine's | Steal: mean, highest | Generators' machines | CPU per answer (ms) |
|---|---|---|---|---|---|---|
| 10,000 queries/s, the share of 83,000 | 15, 170 | 2.3, 12 | 33%; 56% | 12%, 49% | 26% | 2.1 |
| A jump of 40%, with 1,700 more writes/s | 20, 142 | 4.0, 42 | 33%; 58% | 12%, 48% | 25% | 2.1 |
| The same, and a node killed | 24, 241 | 3.5, 26 | 35%; 55% | 12%, 30% | 29% | 2.1 |
| 2,500 queries/s | 9, 57 | 2.0, 13 | 19%; 33% | 11%, 40% | 14% | 4.7 |
| 20,000 queries/s | 69, 463 | 4.0, 34 | 43%; 72% | 12%, 38% | 40% | 1.4 |
| 10,000 queries/s after a restart, with a read-ahead of 128 KiB | 20, 126 | 2.8, 25 | 36%; 63% | 8%, 22% | 28% | 2.3 |
| The same with two query loops instead of four | 31, 243 | 3.0, 28 | 33%; 55% | 14%, 42% | 29% | 2.1 |

No measured request failed. The answers of the first three rows and the ramp were checked, and none of about 1,000 was wrong. The p99 followed the steal more than any setting, so the last two rows prove nothing about latency.

- **Messages cost most.** A node sent 12,000 to 17,000 packets/s for 625 queries/s, and the tunnel took 0.9 cores for them. In the node's profile, scans had 5% and the tests of pruned cells 12%.
  Stripes on only 16 nodes add to that, because callers [mistake the striped voter](stripes.md#recognizing-the-striped-voter) there.
- **A write to an existing id read 8 MiB.** That is these disks' read-ahead. The ID shards do not fit the page cache, so one node read 150 MB/s, which displaces pages of the cells.
  The prefetch of lookups now goes through a second mapping without read-ahead. With cold files on one machine, a lookup reads 8 KiB instead of 4,650 to 5,180, in 0.29 to 0.35 ms instead of 3.2 to 3.7 (three runs each).
  Turning read-ahead off on the only mapping was not tried: checksums, merges and copies read whole files through it.

## A hot scene on 48 machines

**Question.** At a billion points, a hotspot lies in one scene of 380 cells, which has four or five block voters and 44 striped ones. By the costs above, its queries need about twice the messages
that those machines can handle. Do requests fail, and by which mechanism? On 16 machines a scene has a quarter of the cluster to itself, and on one machine messages are ten times cheaper.

**Size.** 48 nodes and 12 generators for 20 minutes, with 360 million points in 12 scenes. A scene then has the same block voters and 16 striped ones. A hotspot of 60% gives the block voters half
of their load in the large run, and each striped voter one and a half times its load.

**Result.** The build was 51eeab32 with shared probes, and the run took 79 core-hours. The import took 378 s. The hosts stole 15% of the nodes' time and 30% of the generators', whose machines were a third busy.

| Phase of 50 s, at 30,000 queries/s | p50, p99 (ms) | TCP echo | Failed queries, writes | Nodes per query at p99 | Copied to caches |
|---|---|---|---|---|---|
| Uniform | 132, 922 | 15, 120 | 1, 1 | 30 | 37 GB |
| A jump of 60%, after a ramp elsewhere | 118, 1,073 | 10, 98 | 13, 0 | 30 | 28 GB |

The answers were not checked. The hotspot was not the problem: **uniform load already took 35 packets and 7 to 9 probes per query.** The first guess was a feedback loop, in which waits send queries to striped voters, and those
cause more messages. A second run turned off caches and raised the thresholds for striped voters, and the packets stayed at 30 per query. Its latencies are unknown, because the cluster was released before its records had been fetched.

**The import's placement had been lost.** For 42% of the cells, no pair of their nodes shared 30 cells, where a block has about 100. The node that led both the directory and the first cell stalled on the plan, and lost the directory's
leadership within 0.1 s of the first split. The positions of planned cells existed only in its planner, so the next one placed 4,380 cells by score.

| Option | Cells that share a node with their six neighbors, if the planner changes at 2, 8, 60 and 300 of 1,920 cells (simulated) |
|---|---|
| Before | 21%, 24%, 29%, 16% |
| **A new planner gives each cell as many consecutive indexes as it has planned cells** | 99%, 97%, 76%, 26% |
| It also infers their order from their voters | 100%, 100%, 93%, 61%. This needs an order of the nodes on which all planners agree, and that order changed the outcome of five seeded tests of other policies. Not kept. |
| The cells store their index | Exact, but changes three formats. Not built. |

The benchmark also paused for 2 s between its warm-up and its first phase, and the planner ordered over 400 caches when the load returned. The warm-up now runs into the phase.

## The large run

**Question.** Does this release serve a billion points at 83,000 queries/s, through two hotspots and the loss of a node, without a failed request? The spread of a hot scene over 44 striped voters, the messages among
134 nodes and the import of 12,000 cells exist only at that size.

**Size.** 134 nodes of four cores, and 32 generators of four cores; the one that plans the tree has eight. At most 43 minutes.

**Result: the targets are missed.** The build was dc2965bb, and the cluster took 351 core-hours in 31 minutes. The answers of the last attempt were checked, in 3,300 CPU-seconds, and none of 1,566 was wrong. [Capacity](../docs/capacity.md) has the table.

| Target | Measured |
|---|---|
| No failed request | 9 at 83,000 uniform queries/s; at 75,000, 0.09% in a ramp and 0.25% in a jump, against 40 to 65% with 0.5.0 |
| A uniform p99 of 45 ms | 815 ms, beside 84 ms for the echo |
| At most twice that in a hotspot | 2 to 5 s |
| The busiest node under 75% | Its process took 46%. But the busiest machines were at 80%, and the query loops of the hot nodes were busy for up to 88% of the time, because they waited for cores. |

The import took 154 s for the ID shards and 236 s for the cells, with the machines a third busy. The first figure includes the plan. Its cells appeared in 22 s, and 98% of them lay in their blocks.
Four nodes reported a disk that stalled for over 5 s, and recovered.

### Three attempts

| Attempt | Outcome |
|---|---|
| Four uniform rates | Complete |
| The hotspots | **Spoiled by the script.** It rounded 1% of the nodes up to two, and those shared cells, which lost their majority. The generators then failed to undo their writes, and so wrote no record. Five had also missed the start. |
| The hotspots again | Three of 32 generators missed the start, so the load was 75,000 queries/s instead of 83,000. The other records were renumbered for the merge. The killed node was chosen as the busiest of the previous jump. |

The last attempt thus ran on a cluster that had seen both hotspots, and had repaired two nodes. Their return left them nearly empty. About 1,600 caches existed at its start, half as many as at the end of the second attempt. Some may have been those of the hotspots, which would flatter the result.
A generator needed 80 to 150 s to start this workload, against 25 s for uniform load; the cause was not found. Many therefore warmed up for under 60 s, and the one with 2 s caused all failures of the uniform phase.
A fourth attempt and a search for the highest rate were left out, since no rate had met the limit.

### Where the time goes

- **Steal.** A tenth of the nodes lost over a quarter of their time to it, and five over half. Only nine were reported as slow in the first attempt, because a node that waits for a core counts as busy. A pause of the garbage collector took 12 ms at the median and 57 at p99.
- **Round trips.** Uniform load took 20 packets and 3.5 probes per query, 15% of them hedged. With leases, 0.5.0 had a p99 of 90 ms here. No echo or steal was recorded then, and it was not run again, so
  **it is unknown how much of the difference is the machines and how much the probes.**
- **The profile** of four nodes under uniform load: tests of pruned cells 16%, the coordinator's handling of replies and further rounds 18%, sending 15%, receiving with TLS about 13%, waiting for sockets 6%.
- **The hot scene.** In the jump, the packets rose to 36 per query, and a query needed 48 nodes at p99. Two block voters still ran 55,000 and 68,000 scans/s each, 96% of them pruned, and marked about 60% of their own queries as congested.
  Their cells' other replicas are striped, and confirm each scan with a block voter. The failures ended while 40 GB of caches were copied.
- **Leaderships never settled.** The planner ordered 7,000 transfers in the last four minutes, for balance and away from striped voters. Their share of the tail was not measured.

Not tried: letting a coordinator prune cells by a copy of their parts' bounds, which would save most remote requests; treating steal as slowness; and a run on machines without steal, which must come first.

## Why 3 billion points were not run

That run was to follow only a successful one at a billion. It would need about 2,000 cores for 30 minutes, or 1,000 core-hours, and 546 remained. Its queries visit 117 cells, so by the costs above 400 nodes would serve
at most 110,000 of the 250,000 queries/s.
