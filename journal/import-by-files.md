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
