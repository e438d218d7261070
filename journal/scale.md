# From 8 nodes to 1,000

Every run below is a single run on virtual machines whose network is tunneled: a plain TCP round trip takes 2.5 to 4 ms at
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
