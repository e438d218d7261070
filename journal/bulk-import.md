# Bulk import

## Batches per ID shard
The importer sent batches of 32,768 rows that spread over all 64 shards. With 550 cells, a shard leader then had about one
row for each message to a cell.

| Option | Result |
|---|---|
| Sort the buffered rows by cell | Built later; see below |
| Buffer the rows by shard (chosen) | As many rows per cell message for the same memory, without routing: about 15 at 550 cells |

A shard has one batch in flight, which also keeps the rows of an id in order. The number of batches in flight follows their
latency. On 4 one-core nodes, the load of 1 million points rose from 21,000 to between 33,000 and 46,000 points/s, partitioning
included; the data family and other parts of the node changed between those runs too.

At first all importers served the shards in the same order, and 110 of them queued at the same few shards. Each now starts at
a random one.

## The limit is the disk
The guess was that CPU time limits the import. On 32 cores the layout made no difference: 7 nodes of 4 cores, 9 of 3, 14 of
2 and 28 of 1 loaded 10 million points at 144,000, 149,000, 131,000 to 139,000 and 124,000 points/s. Each run wrote 73 to 78 GB at
about 1 GB/s, with the cores about a third busy or less.

A vector is stored 8 times (5 ID shard and 3 cell replicas), each time in the WAL and in a segment, which is 4.5 KB. Merges and
checkpoints add 3 KB. Fewer checkpoints and merges could thus gain at most two thirds. Beyond that, the importer would have to
send finished segments that bypass the WAL, or ID shards would have to store a leaf id instead of the vector. Neither was built.

## Sorting by cell
The guess above, 15 rows per cell message, was wrong: an ID shard admits about 1,000 rows per round, so with 625 cells nearly
every row was a log entry of its own. On 98 one-core nodes (`journal/scale.md`) the importers were idle, the nodes 45% busy, and
the load ran at 184,000 points/s.

| Option | Result, one run each |
|---|---|
| Build segments offline and install them | Not built. It needs a second write path, with its own ordering against concurrent writes. |
| Sort in the heap | Rejected. 32 rows for each pair of 256 shards and 30,000 cells are 63 GB. |
| **Sort runs of up to 4 GiB in a temporary file, by a salted hash of the cell** | About 430,000 points/s while all importers ran, and 50 million in 159 s. Generators divided the ids by shard in the same change. |

Sorting by label would load few nodes at a time, because adjacent cells share their nodes.

## 30,000 cells
84 nodes, 60,000 clusters of `blobs`, 30 million points in cells of at most 1,400, and 256 shards. The target of 5,000 points/s
per core was missed by a factor of 23, and the load was stopped at 3.3 million points.

| Finding | Change | Points/s |
|---|---|---|
| The importer counted cells before it had the whole map, and did not sort. A shard routed 1,000 rows in one turn at 1 to 3 ms each, and nodes were marked as down. | The importer waits for the map. A round ends after 20 ms. | From 500 to 1,700; no node down |
| One batch took 3.5 s, so each window stayed at 1 and 81 nodes were idle. | The batch size follows the latency, from 256 rows. | 4,000 |
| The same | From 64 rows, and 12 importers instead of 3 | 18,000, with the nodes 50% busy |

Over half of that CPU time was `BallNeighbors.createLists`: the first vector of each cluster costs each node a scan of all 60,000
centers. That is about 3 CPU-minutes per node and restart, whatever the number of points. A node had only 6 rows per cluster to spread it over; at
3 billion points on 400 nodes it has 125. Lists are now built in batches, in 23 s (`journal/routing-index.md`).

A later run, on 42 nodes with 8 importers:

| Finding | Change | Points/s |
|---|---|---|
| The importers again did not sort: they started while the last cells appeared, and had little of the map after their one sync. | An importer repeats the sync until a node has sent everything. | From 2,000, rising to 30,000 as the lists filled, to 105,000 with the lists in place |
| The directory's leader changed, and the new planner dropped the balls of planned cells that were still empty. | No check of a nearly empty cell while the cluster grows | Not measured |
| A cold row takes 5 ms, and the clock was read every 16 rows, so turns took up to 280 ms. | It is read after each row. | Not measured |

That is 2,500 points/s per core, and 1,700 over the whole 415 s, which include 60 s of sorting and the crash of a node that a profiler caused. A cell of 1,000 points has only 4 rows
per ID shard, so this miniature cannot batch as full cells do; `journal/scale.md` has those.
