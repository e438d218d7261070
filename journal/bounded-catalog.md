# The catalog grew until the cluster stopped

Found by a tester (a model), in three forms.

| How it showed | Cause |
|---|---|
| On heaps of 512 MiB, the 25th empty collection with 1,024 ID shards stopped all three nodes, and a restart did not help. | Nothing limited the replicas of a node. |
| With 540 collections of 256 long field keys, no client could connect. | The map's first page had every record, and exceeded a frame of 64 MiB. |
| Creating and deleting one collection in a loop reached `vm.max_map_count`, and a node exited. Each deletion also kept about 12 KiB of heap. | `CommitPositionFile` mapped the whole file again for each new slot, and freed no slot. Much else stayed too; see below. |

By reading, a deletion also left its cells in the counts of `Stripes`.

## Limits

`CatalogCapacity` estimates what the empty collections cost a node, and the directory refuses an addition beyond a quarter of any node's heap. A class histogram of a node with 4,100 empty
replicas gave 12.2 KB for each, its share of the maps included. The estimate takes 14 KiB and adds the maps. For 1,000 collections with two ID shards it gives 60 KB each, and 57 KB were measured.

| Option | Why it was or was not chosen |
|---|---|
| A fixed number of collections | One collection can cost 30 KB or 14 MB. |
| The nodes' measured heap use | It follows the load, so the same creation would succeed or fail by chance. |
| **An estimate from the records, against the reported heap** | It is the same on every leader. It ignores the cells that data adds, apart from their copies of the record. |

## Messages

Pages for clients now divide the records too, and each record follows its ID shards. The first page of a checkpoint keeps all records, because a crash can prevent the later ones. A page, a list of collections,
a status and a report of `recover` may be sent in fragments, which clients of 0.7.0 understand. A list is not paged, since those clients expect one reply; the limit of 32 MiB bounds it.

## What a deletion kept

Histograms before and after 1,000 rounds of creation, write, search and deletion showed these holders.

| Holder | Fix |
|---|---|
| Two mappings per replica | The file doubles. |
| Commit slots | Those of deleted collections are reused. The latest 4,096 stay, because two restored disks could otherwise serve a deleted collection. |
| The deleted record, in seven maps, about 4 KB in all | `ForgottenCollections` replaces all but the latest 1,024 to 2,048. Keeping them all would take 8 GB after 2 million deletions. |
| Removed member ids, in every checkpoint of the node | Dropped. The map shows the deletion. |
| Routing trees that a late lookup had created again; token histories that a peer or a slow follower had added again; leader hints; names of write tokens | Dropped |
| The gateway's client of each name | At most 4,096 are cached. |

After 10,025 such rounds a node had 44 MB of live heap, 354 mappings and files of 512 KiB in `/dev/shm`. The second half had added 1.7 KB per round: read queues, which expire after ten idle minutes, the bounded table of
recent writes, and the slow followers' tokens, which were fixed after that run.

A Java client of 0.7.0 skips the new fact. If it has not updated its map during 1,024 deletions, it can list a deleted collection until it connects again. Its requests to that collection fail.

## Starting a cluster that is past the limits

0.7.0 created 25 collections with 1,024 ID shards on three nodes with 512 MiB. These were killed, and started with the new code on three shared cores. Each row is one run unless it says otherwise.

| Build | Heap | Result |
|---|---|---|
| Only the limits (from an earlier fill, of 24) | 512 MiB | Two nodes ran out of memory within a minute. |
| Only the limits | 1,500 MiB | No deletion within 50 s. The idle state took 300 MB; the rest were 150,000 queued Raft messages and 78,000 recovery notices. |
| Probes and notices paced | 512 MiB | Out of memory. A recovering replica campaigns by its own timer. |
| Those timers paced too | 512 MiB | Out of memory. Each arriving message fires an expired timer, which sends two more. |
| Replicas also start suspended | 512 MiB | One deletion, then a stall |
| The same | 1 GiB | All deleted after 64 s |
| Idle replicas also start with empty hash tables | 512 MiB | All deleted after 62 s. In an earlier run, beside a simulator test on the same cores, six were deleted in 60 s and no more in the next 70 s; no node exited. |

So the restart was a congestion collapse, and not a lack of heap. `GroupPacer` lets 2,048 leaderless groups search at once, and then 1,000 per second, by collection id. The directory and the first
election after a leader's failure never wait.

## Cost

A node with more than 2,048 replicas takes one more second per thousand to restart. A creation, a declaration and a new alias each read all records once.

## Tests

`BoundedCatalogTest`, `LargeCatalogTest` and `CommitPositionFileTest.deletedGroupsLeaveNeitherSlotsNorMappings`.
