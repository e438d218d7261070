# From 8 nodes to 1,000

Every run in this file is a single run on virtual machines whose network is tunneled: a plain TCP round trip takes 2.5 to 4 ms at
the median and 7 to 9 ms at p99, and a message costs 100 to 200 us of CPU. Nodes have one core each and use TLS. Current
figures are in `docs/capacity.md`.

## Steps

| Step | Finding | Change | Result |
|---|---|---|---|
| 12 nodes | 580 writes/s took 4 cores, which loopback had hidden. | Shared ticks | See `journal/write-ticks.md` |
| 104 nodes, bulk load | The first 100 handshakes of the JDK's TLS, on a cold JIT compiler, stalled nodes for over 3 s. They were marked as down. | BoringSSL. The failure detector no longer counts the directory leader's own stalls. | No node was marked as down |
| 104 nodes, bulk load | A planned cell lost its planned weight with its first points, which caused 53 moves. | It keeps the weight while it fills. | 0 moves |
| 104 nodes, 200 clients, 25,000 queries/s | Collapse. Each client used each node rarely, so one slow reply looked like a stopped node and was hedged for free. With retries, nodes received 100,000 to 300,000 queries/s. | Hedges and retries draw on a budget that only answers refill. | 0 errors, p99 27 ms |
| 91 nodes | Cells of up to 260,000 points, and one core per machine left to the tunnel | Not adopted as the default | 1.18 instead of 1.61 cells per query and p99 19 ms, but a hotspot took 13 s instead of 7 to 9 s, because copies are larger. The two changes were not separated. |
| 3 nodes with 22.5 million points each | After the load, the heap stayed at 5 GB with 160 MB live, and 13 GB of segments no longer fit the page cache. | | p99 216 ms; 19 ms after a restart on newer code |
| 1,000 simulated nodes | Nothing. The simulator charges no CPU for messages, so it could not show the faults below. | | |
| 1,001 nodes, bulk load | 110 importers sent to the ID shards in the same order, so 3 of 64 shard leaders worked at a time. | Each importer starts at a random shard. | 40,000 to 880,000 points/s |
| 1,001 nodes, uniform load | 0.1% of the `blobs` queries are outliers that need all 545 cells, and they share a home cell. Its 3 nodes coordinated 136,000 scans/s and shed the other queries of that cell. | The client takes a wide query to a random node, which scans 16 cells at a time. | p99 56 to 35 ms, and 0.16% errors to none, together with the other changes between the two runs |
| 1,001 nodes, hotspot | Collapse: after 75 s half of the nodes were marked as down. A query whose home cell had refused it had no radius, and went on to scan every other cell before it failed. That multiplied 40% of the traffic by 545. | A query scans only cells that could make a failed cell unnecessary. | At most 35 nodes were marked as down, 24 of them by injected faults |
| 24 nodes, a split that added 2,200 tree nodes | Every sync reply repeated all unpublished facts, and the directory proposed them once per report. | A cursor per requester, and one proposal per fact | Not measured alone |
| 1,001 cold nodes, bulk load | 16 of 110 importers failed: their 6 attempts, without a delay, fell into one refusal period. | 8 attempts over a minute | Not run at this size |

The collapse under a hotspot needs hundreds of cells. With the 55 cells of the 104-node runs it only looked like slow relief. No
acknowledged write was lost and no checked answer was wrong in either collapse.

## A hotspot far beyond one cell's capacity

112 nodes, 500 clients. 40,000 queries/s and 5,000 writes/s jump to one cell, and 25 s later to another. Refusing a query
costs a node about as much as answering it in a batch, so the three voters had no time for leases, Raft or copies.

| Code | Failed requests in the two phases | Behavior |
|---|---|---|
| Shedding on the nodes only | 825,000 and 1,041,000 | No recovery |
| The same, with the replicas of the previous run in place | 0 and 0 | So the transient is the problem. The leader of 77 read replicas was at 70 to 90%, over a quarter of it for scans. |
| Client throttling, idle voters from 16 read replicas on, no shared proxy | 242,000 and 604,000 | The cell grew to over 100 replicas, which fell behind the log. Those that could not answer had no queue, reported no load and attracted the queries. |
| Also a high load for such replicas, and at most 32 replicas | 282,000 and 121,000, no write among them | Shedding ends after 8 to 10 s. p99 stays at 70 to 700 ms with the replicas at 90%, so the limit became 40. A split of the hot cell caused 7 s more of shedding. |

The changes of one row were not separated.

At 1,001 nodes and 2,000 clients, one hot cell was still never relieved; see `journal/overload.md`.

## The map of a new client

A map of 60,000 cells is about 20 MB. Sent as one message, it delays the client's first query and stalls the node that
encodes it.

| Option | Verdict |
|---|---|
| Pages by published version | Rejected. A parent in the tree can be newer than its children, and a child without a parent is dropped. |
| A stateless cursor into the tree | Rejected. A rebuild can remove the cursor's node. |
| **Pages of a snapshot that recent clients share** | The first page has the nodes and ID shards, and queries take one more hop until the rest has arrived. |

## Release 0.4.0

50 million points of `drives` in 620 to 625 cells, 2,000 clients, 7 pinned nodes on each 8-core machine. The hosts took 2 to 23% of the
busy time as steal, and the tunnel took over a core per machine. A TCP echo beside the load had p50 3 to 8 ms and p99 13 to 28 ms, and a machine
copied about 100 MB/s. Writes were verified in all runs, but answers only where stated, because a check takes a minute. Builds
differ, as fixes landed between the runs. `--cluster-size 5000` was not used: its plan took minutes until the cluster finder was
changed (`journal/cover-tree.md`).

### Uniform load on 98 nodes

Steps of 10 s. Each entry is p99 in ms, then CPU time per answer in us.

| Queries/s | 0.3.0 | First build, 2,000 answers checked | After 10d8a84 | The same build, nearly empty scans |
|---|---|---|---|---|
| 50,000 | 95, 780 | | 51, 905 | 162, 740 |
| 60,000 | 106, 680 | 34, 670 | 48, 775 | |
| 70,000 | 1,008, 635; 2,500 failed | | 67, 725 | |
| 80,000 | 1,901, 610; 500 failed | 1,614, 620; 700 failed | 107, 640 | 73, 520 |
| 90,000 | 30,000/s answered | | 313, 590 | |
| 100,000 | 3,600/s answered | 82,000/s answered | 457, 540; 2 failed | |
| 110,000 | 7,000/s answered | | 106, 520; 16 failed | 283, 460; 38 failed |
| Nodes visited, p99 | 15 | 4 | 4 | 4 |

- The first build took uneven uniform load for hotspots: with placement by locality, any set of cells dominates its nodes. It changed
  1,400 replicas in 40 s, and the copies saturated the network. Its generators, with one thread each, were near their limit too.
- The last column has 100,000 points of `blobs` in small cells: 550 vectors in 6 cells per query. It is an upper bound on the cost of an empty query,
  and was disturbed by its own rebalancing. `drives` reaches 81 to 89% of its rate per CPU-second. CPU time per answer is no lower than in 0.3.0.
- The profile of a node at about 80,000 queries/s: scans 27%, receiving with TLS 15%, dispatch 9%, sending 10%, routing 7%, the JIT compiler 13%, the WAL 4%.

### Hotspots and faults on 98 nodes

| Load | Failed queries | Latency | Copied |
|---|---|---|---|
| 30,000 of 50,000 queries/s on a region, then on another; replicas of the collapse still in place | 0, 0 | p99 up to 3.3 s; under 200 ms from second 8 | 6.6, 9.7 GB |
| The same after 10d8a84, without those replicas | 131,000 and 201,000, nearly all within 9 and 13 s | p99 80 to 340 ms at the end | 3.2, 11.5 GB |
| Again 5 minutes later, with 5,000 writes/s and a kill; 3,000 answers checked | 6 and 99, and 49 writes | p99 0.5 and 1.3 s over the phase | 7.3, 9.2 GB |
| 48,000 of 60,000 queries/s are one vector; two runs, the second with replicas left | 6,700 within 6 s; 0 | p99 under 90 ms from second 6; 4 | 0.3, 0.03 GB |
| 50,000 queries/s: a pause of 7 s, a restart and a kill, 20 s apart | 0 | Worst seconds 272, 262 and 125 ms; longest write 1.8 s | |
| A kill, and 15 s later a pause of a node that shared 16 groups with it | 13,800 | Those groups returned only 7 s after the pause had ended. Not diagnosed. | |

In the two runs with one vector, the uniform phase had p99 near 10 s. In the second, 5 of 20 generators left a warm-up of 30 s late.

### 1,001 nodes

Build be5d6b6. Planning and creating the cells took 20 s, and 48 importers loaded the points in 48 s.

- **The second hotspot was not relieved in 30 s.** The planner ordered 371 replicas of 14 cells within 0.8 s. But placement by locality puts
  neighboring cells on different nodes of the *same machines*, so a few links carried all hot queries and the first copies. The TCP echo took up to
  2.7 s, their nodes were marked as down 17 times in both hotspots, and a copy took 6 s at the median, against 3 s in the first hotspot. Not tried: spreading
  adjacent voter sets over machines, and a first step of few replicas.
- In the run with faults, all 87,871 failures were in the two generators of one machine. Its latency rose from second 23, 13 s after the kills, and
  one process later reached its limit of 20,000 file descriptors with 21 clients. Whether the machine was slow, or reconnecting clients overloaded it, is not known.
- Nodes visited rose to 12 at p99: a node holds two cell replicas, so neighbors cannot share nodes.

### 30,000 cells

- **The plan took the directory down, for good.** Its facts are over 20 MB, which every report's reply carried. The replies timed out after 1 s and were
  sent again to 84 nodes. Now a reply carries at most 256 KiB; a node that lacks more asks a random node and then the directory, and each node sends large deltas
  at 20 MB/s at most. Pages of a delta were not built: they need state for each requester. 30,787 cells now appear in 85 s, after 4 minutes of planning.
- 42 nodes with 2,200 replicas each, 6 million points of `blobs` in 60,000 clusters: the load ran at 10,400 points/s (`journal/bulk-import.md`), and the live heap was 232 to 382 MB.
- **A query that needs every cell takes 5 to 7 s at the median**, and up to 18 s. It runs in 15 rounds of 2,048 cells, and `LeafCoverage.findNeededCells`, which
  revisits all remaining leaves several times per round, took 25 to 43% of a coordinator's CPU time. At 2,000 queries/s, two per second are such outliers; 22% of the queries
  failed, and nodes were marked as down. None of 2,333 checked answers was wrong. Not fixed.
- By profile, a load report takes about 20 ms of the event loop at 2,200 replicas. Stalls were not measured directly.

## Release 0.5.0

Single runs on virtual machines like those above. No TCP echo ran beside them.

| Cluster | Load, in queries/s | p50, p99 (ms) | Failed queries | Mean node CPU | CPU per answer (ms) |
|---|---|---|---|---|---|
| 1,001 one-core nodes, 50 million points, 2,000 clients | 250,000 | 5.5, 35 | 0 | 20% | 0.8 |
| | Then a hotspot | 24, timeout | 26% | 36% | 1.9 |
| | Then another | 18, timeout | 6% | 37% | 1.5 |
| | Then 10 nodes killed, 7 cut off | 66, timeout | 36% | | |
| 134 four-core nodes, 1 billion points, 680 clients | 50,000 | 5.9, 36 | 0 | 28% | 3.0 |
| | 83,000, one node killed | 7.7, 90 | 3 in 15 s | 38% | 2.4 |
| | Then two hotspots | 30 to timeout | 40 to 65% | 39% | 4.6 to 6.6 |

From these, 3 billion points on 400 nodes of four cores were estimated to serve 70,000 queries/s of `drives`, 250,000 of `blobs` and 3,500 of `tiles`. [Later runs](billion-points.md) are of 0.7.0.

### A query of every cell

42 nodes, 30 million points of `blobs` in 30,600 cells. A query from the distribution of the centers needs about 28,000 of them.

| Change | Such a query, beside 500 other queries/s and 580 writes/s |
|---|---|
| Release 0.4.0, at 2,000 queries/s | 5 to 7 s |
| A round takes its 2,048 cells from a heap, and examines no other leaf | 1 s for the first ones, then 5 to 10 s; 3 timed out. Each of 15 rounds waited for the slowest of 42 nodes. |
| A round does not wait for the previous one (with other changes of the same hour) | 0.9 to 4.3 s; none failed |

One at a time, 20 such queries took 0.36 to 1.09 s (median 0.61), and beside the writes 0.58 to 1.50 s (median 0.80). None of 600 checked answers was wrong.

Turns of the event loop exceed 10 ms. With 2,200 replicas a node had about 9 per second with more CPU time than that, mostly in load reports and cold routing, and the
longest took 640 ms. With 300 replicas and a billion points it had one in 3 s, of at most 34 ms, mostly in `CoVisitSampler`. Two causes were removed, without a new measurement of each:
pages of the map are built when they are sent (100 ms per checkpoint), and a cell counts its empty scans as it samples them.

### A billion points

134 nodes with a four-core machine each, `drives`, seed 7, 12,138 cells. The tree was planned in advance, in 4 minutes, and its cells appeared in 25 s.

A rehearsal on 5 machines held one scene at the same density. It loaded 3,700 points/s per core, and served its share of 83,000 queries/s at p99 22 ms. **It predicted neither figure.**
With 134 peers fewer messages share a system call: the load ran at 1.05 million points/s with the machines 70 to 85% busy, half of that in the kernel. It took 1,117 s.
The 32 processes had three importers each, so that sorting overlapped uploading. Routing took over 90% of their CPU time in one profile, and twice as many processes gained nothing.

| Run | Queries/s | Result |
|---|---|---|
| Right after the load, with 22 to 45 s of warm-up. 15 of 17 generators started, and were saturated. | 73,000 | Collapse: 58% failed, and nearly all under the hotspots. Turns took up to 1.2 s in `LeafCoverage`. |
| After a restart of all nodes with 6843f51's change, 70 s of warm-up, 40 generators; 15 s per row | 50,000 | p99 36 ms, no failure |
| A node is killed in second 8 | 83,000 | p99 90 ms; 233 ms in the first second, and at most 150 after the kill. 3 queries failed, and the longest write took 1.1 s. |
| A hotspot | 50,000, then 83,000 | 40% and 44% failed; 24 GB copied |
| Another | The same | 44% and 65% failed; 32 GB copied |

Each node held 17 GiB, and a query visited 25 cells on at most 11 nodes at p99. None of 389 checked answers was wrong, and no write was lost.

**A query without a radius listed the whole tree.** That took milliseconds among 26,000 leaves, so each refusal added load. The first fix covered a home cell that had failed.
The second run showed turns of 2.7 s in the same method: a query also did that after each refusal by one replica. In a unit test it allocated 1.6 MB per query. That fix
(4db56f4) was not run at this size. It may not suffice: the hot queries need most of one scene's 380 cells, which are 9 GB per copy.

### 1,001 nodes

The code of 4db56f4 before its rebase, on 143 machines, with 128 generators on 32 more. The points loaded in 46 s. `hotspot-ending` ran with phases of 25 s, after 75 s of warm-up.
In the last 50 s, 10 nodes were killed at second 10, and one machine was cut off from second 34 to 44.

| Phase | Failed queries, writes | Read replica changes | Copied | Generators' CPU |
|---|---|---|---|---|
| Uniform: p99 35 ms, and 24 to 55 ms by generator machine | 0, 0 | 0 | | 60 cores |
| First hotspot | 1.6 million, 59,000 | 2,107 | 54 GB | 151 |
| Second hotspot: failures fall from 80,000 to 900 per second in 6 s, then stay near 4,500 | 378,000, 7,000 | 1,699 | 40 GB | 130 |
| Uniform, with the faults | 4.4 million, 10,000 | | | 137 |

- **The planner ordered too many replicas.** Within 4 s three cells went to 451, 451 and 529, for a demand of 154 cores; the whole uniform load took 200.
  `ReadReplicaPolicy.estimateMaxSize` sets no limit until half of the members serve. Five nodes that held those cells were then marked as down 12 times, for up to 11 s. They are
  probably the leaders; that was not confirmed. One of them halted with a fatal error 100 s later, and **its stack trace was not collected**.
- A limit of 128 replicas per cell was built and not adopted: the planner's test with 1,000 nodes then took 2.8 s instead of under 1.5 s, and no cluster was available to compare the two.
- **The generators did not recover.** Their CPU time more than doubled with the first hotspot and stayed there. In the last phase 8 machines failed 8% of their queries,
  which is thus the cluster's share, and the other 24 failed 14 to 77%. The cause in the client was not profiled. The effect of the faults cannot be separated from this.
- None of 2,341 checked answers was wrong, and all writes were verified.

The generator of release 0.4.0 needed no leak to run out of file descriptors: a client keeps at most one connection per node, and
21 clients of 1,001 nodes can exceed the limit of 20,000. With 16 clients per process it did not recur.
