# Import by files

**Problem.** An import sent upserts. A billion points took 19 minutes on 536 cores, which is 1,950 points/s per core, although building a segment takes 6 us per row. Each row was logged
eight times and rewritten by merges: 8.9 KB were written to store 2.4 KB. The targets were 15,000 points/s per core, importers included, and 1.5 bytes written per byte stored.

The options in the tables were compared by reasoning. Only the chosen ones were built; [the protocol's page](../docs/protocols/import.md) describes them.

## How files enter a Raft group

| Option | Assessment |
|---|---|
| New groups, founded from a snapshot | Fits cells. But an ID shard's group id follows from its index, so shards would have to be replaced as in a repair. |
| A hidden collection, published by its name | Atomic, but requests for `default` carry no route, and clients of 0.6.0 know only that collection. |
| The files' bytes in log entries | Writes everything twice. |
| An entry that names staged files; a replica without them empties itself | A majority could commit the entry without having the files. |
| **An entry that a follower appends only once it has the files** | Raft's rules stay as they are. The copy is that of a snapshot, and the files are stores in the replica's checkpoint, so restarts, scrubbing and deletion need no new code. |

## Who routes, and who finds repeated ids

| Option | Assessment |
|---|---|
| The importer routes, and sends each row to its cell and its shard | The tree must exist before the first row, and one importer's CPU limits any cluster. Nodes must trust or repeat the routing. Shards must tell cells of repeated ids, and after a crash both need the same rows again. |
| **The importer sends to the shards, and the cells pull from those** | Repeated ids are gone before any cell sees a row. Cells and shards agree by construction. Routing scales with the nodes, the tree is planned during the upload, and the second half needs no importer. It costs one request per pair of cell and shard. |

Pushing from shards to cells would make each cell's leader hold its rows until the slowest shard has sent. A pulling cell is filled within one slot of memory, and simply starts again after a failure.

## Where rows wait

A segment is written once only if it has over half of the largest segment's rows, which is 80 MB per shard.

| Option | Assessment |
|---|---|
| On each shard's leader, until the end | A leader change loses rows that the importer can no longer read, if they came through `BulkImporter.add`. |
| **In the importer's temporary file, until a part is committed** | One more copy of 265 bytes per row. A part can be repeated at any time, and the shards' positions are the checkpoint. |

## What readers see

Hiding the cells' rows until one publication needs a second round over all cells. Publication still is not atomic across groups, so a repair in the middle of it meets the same states as one in the middle
of the fill. So the commit precedes the fill, like an intent, and searches see the points appear as they do with upserts. Reads of ID shards are refused meanwhile, for the reason that they wait for open intents.

Storing the rows of an abandoned import would match upserts. But the next run would then find points, and take the slow path. An abort leaves the collection empty.

## Orders of events that shaped the rules

- Removing replaced rows in small entries before their part is safe only if the importer must still send the replacements. A part that repeats stored positions removes them in its one entry.
- A filled cell that merges with an unfilled one, and then drops the other's ball, makes the tree look covered. So no handoff begins during the fill.
- A delayed fill could replace the points of a cell that has split off after the import. Hence the two entries, and the confirmed pulls.
- A leaf id does not fix a region, because a dropped ball enlarges leaves. Hence the ancestors' versions in each pull.

## Measurements

`coppice import` of a `drives` matrix of dimension 64, alternately with 0.6.0, and with a new seed for each pair. All nodes and the importer shared three cores of a busy machine, and each node sized itself for one.
The CPU time is that of all processes, from the start of the import on a new cluster until the nodes were idle, so it includes the plan and the compilers. The written bytes include the importer's 264 per point. The 20 answers that were checked after each run were right.

| Cluster | Build | Points per CPU-second | Seconds | Bytes written per byte stored |
|---|---|---|---|---|
| 6 nodes, 16 ID shards, 3 million points | 0.6.0 | 8,146; 7,973; 8,675 | 115; 117; 107 | 4.45; 4.35; 4.38 |
| | c9c297de | 18,469; 18,929; 18,740 | 58; 56; 60 | 1.38; 1.22; 1.37 |
| 24 nodes with heaps of 512 MiB, 32 ID shards, 2 million points | 0.6.0 | 2,452; 2,481; 2,477 | 268; 265; 267 | 9.24; 8.41; 9.00 |
| | 946d5aba | 6,051; 6,202; 6,284 | 113; 110; 109 | 1.49; 1.64; 1.76 |

**Both targets are missed on 24 nodes at this size.** A node took 12 CPU-seconds for its 83,000 points, against 21 for 500,000 on six nodes, so most of its cost is fixed. On six nodes the compilers
took a quarter of a node's time, segment builds a fifth, the event loop with the copies a quarter, and routing 7% (4 million `towns` points).

The excess bytes are repeated parts. With eight nodes per core, event loops wait for seconds, ID shards elect new leaders, and each new leader receives and copies its part again: 192, 227 and 251 copies instead of 128.
Without repetitions the ratio would be about 1.15. A new leader usually has the old one's attachment already, and could propose that. This is not built.

| Further change | Result |
|---|---|
| The planner's neighbor graph divides small ranges depth first, and large regions refine their children in parallel | The plan of 10 million points took 34.4, 35.5 and 38.8 CPU-seconds instead of 39.9, 38.3 and 40.3, and about 16 s on three cores either way. The plan is identical. |
| G1 regions of 2 MiB, so that a chunk of 512 KiB is no humongous object | 14,732 and 15,717 points per CPU-second against 13,391 and 16,757, at 1.8 million points. Dropped. |
| The Vector API in the importer | The plan took 34 CPU-seconds instead of 41, in one run each. Dropped, because the JVM then prints a warning. |
| Reading during the upload; parts without rows that wait for no upload; no limit on the sessions of attachments; pages on the lane for disk reads | Made for many importers and slow links, and not measured by themselves |

## Tests

`ImportCrashTest` passed 700 seeds with seven kinds of fault, and 117 with nine. Of 13 inserted bugs, the first tests found eight; four more got tests of their own. The last removes a cell's check
for a running repair, which the repair's own entry in each cell also enforces. With 1.4 million points and payloads on five processes, two generators finished one load while one of them and two nodes were killed.
