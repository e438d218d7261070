# Backups

## The problem

The only backup was `export`. It passes every point through one process, each time: 0.8 TB per night for 3 billion points. It also holds one collection, without its settings and aliases.
The target was that a backup after 2% of changes uploads under 10% of the first, also after random overwrites and deletes, a purge and changes of leader.

## What to upload

| Option | Verdict |
|---|---|
| Segment files | They lack the buffered rows, differ between replicas, and are rewritten by merges and purges. Not built. |
| Chunks of rows, named by their content | A chunk of 2 MiB has 7,600 rows of 64 dimensions, so 2% of random changes touch every chunk. Not built. |
| Rows above the last backup's version | This was the plan. A shard keeps no record of deleted ids, so the old ids are needed anyway. Versions repeat after `recover` from old disks, and start again in a new collection; a rule that missed one such case would lose data silently. Not built. |
| **Rows whose hash differs** | It needs no knowledge of the shard's history. It costs a read and a SHA-256 of every row in every backup, and 20 bytes per row in the target. |

A hash table of the old ids would take over 250 MB of heap for a shard of 12 million rows. Sorted layers make the comparison and the restore streaming merges, and scrolls already had a cursor in the order of ids.
The keys lie at the end of each chunk, so one ranged read fetches them and also shows that the chunk is not missing or truncated.

## Compaction

A new layer can be computed against any prefix of the old ones, so compaction needs no code of its own. The rejected alternative rewrote a fixed 5% of the ids in each backup.
That never exceeds 10%, but an hourly backup of an idle cluster would upload its size every day. The chosen rule uploads a shard anew when its layers take 2 to 3 times its size.
The limit is random per shard, which spreads those uploads over about 50 backups. A collection with few shards still sees a backup above 10% then.

## Pruning without a lock

A lock needs a timeout for a killed holder, and a holder that was only paused then deletes or commits what it should not. Conditional writes would settle that, but not every S3 server or shared file system has them.
Instead a backup exists while its start object does, and that names its base; [the protocol](../docs/protocols/backup.md#pruning) has the argument. The first design listed the backups once.
It failed on paper with two prunes: the second deletes a base that the first never sees. The second listing closes that.

The test that prunes at each operation of a backup found one mistake: a backup that was pruned just before it listed its uploads reported that the target was not shared.

A model that reviewed the code found two ways to lose backups, which that test had missed because each needs three events:

- A prune read a backup as unfinished, and paused. The backup completed, and a second prune deleted its base. The first found no base, and deleted the objects that the backup shared with it. It now reads the backup's manifest again.
- A backup wrote its manifest, a prune deleted all older ones, and the backup's last read failed. It then deleted its own start, which left no backup. It now keeps the start.

## Restoring

A restore could recognize its earlier run by the import's key in the collection's record. But that record stays after later writes, so a restore that was meant to undo them would have reported success. It compares the sum of the points' hashes instead.

One importer that reads large shards in turn would fill one shard of the cluster at a time. Up to 8 importers therefore each take a range of such shards. The first shards are a uniform sample for the routing tree, so no pass reads everything twice, as `import` does.

## Access

A list of permitted directories on each node would need a restart before the first backup. Instead a node writes only where it finds the backup's start, which proves that the caller can write there.
An endpoint in the request would let a caller make nodes contact any host, so the nodes have their own.

The AWS SDK adds 8.6 MB of jars with the JDK's HTTP client, and needs no Netty. Its default search for credentials and a region queries the instance metadata service, so both are given explicitly.

## Measurements

Three nodes of one core each, and the command on a fourth; 64 dimensions, 16 ID shards, and a directory on the nodes' disk. Other work ran on the machine's other cores.
The times are in seconds, include the start of the JVM, and are those of three alternating runs. The timed restores were checked only by their own counts and checksums.

| Points | `export` | Full backup | After 2% of overwrites | `import` of the export | Restore |
|---|---|---|---|---|---|
| 1,000 | 3.3, 4.2, 4.1 | 2.8, 2.8, 2.7 | 2.6, 2.8, 2.4 | 3.2, 3.8, 2.9 | 3.6, 3.3, 3.3 |
| 1,000 in 256 shards | 5.0, 5.4, 5.6 | 3.4, 3.2, 3.4 | 2.6, 2.9, 3.0 | 3.3, 3.6, 4.2 | 5.7, 4.9, 4.9 |
| 500,000 | 4.3, 4.2, 4.0 | 3.3, 2.4, 2.5 | 2.7, 2.1, 2.5 | 16.4, 13.9, 16.4 | 18.6, 15.9, 16.2 |
| 1,000,000 | 4.1, 5.0, 4.5 | 2.5, 1.8, 1.7 | 2.2, 2.1, 1.5 | 21.6, 20.5, 21.3 | 23.1, 24.0, 21.5 |

The backup after 2% uploaded 2.0% of the first: 5.5 of 276 MB. A full backup of 400,000 points to SeaweedFS on the same three cores took 3.8, 2.2 and 2.0 s without the JVM's start.

At 1,000 queries/s, the p99 was 4.6, 2.5 and 1.6 ms without a backup, 3.8, 2.6 and 3.5 ms beside repeated full backups, and 4.4, 3.3 and 3.6 ms beside exports. The nodes were uploading for only about a third of that time.

| Change | Before | After | Kept |
|---|---|---|---|
| `create` with C1 and the serial collector; only the last row above has it | 2.3, 3.1, 2.1 | 1.7, 1.7, 1.4 | Yes |
| One importer instead of 5, for 500,000 points; on a busier machine | 27.1, 28.7, 28.0 | 25.3, 28.1, 23.9 | Yes; no row above has it |
| Drawing the sample before the importers start; the same runs | 27.1, 28.7, 28.0 | 29.2, 26.3, 27.4 | No |
| 3 importers instead of one, for 3 shards of 670,000 points with 8 dimensions | 16.9, 17.7, 16.4 | 15.9, 16.8, 16.6 | Yes |

The last gain is within the noise, since each of three nodes stores every shard. Several importers are meant for larger clusters, where they have not been measured.

A restore of this size, like an import, spends most of the command's CPU time on planning the routing tree and on compiling. A small restore into 256 shards stays slower than upserts, because it builds a segment for each shard.
That is the cost of storing all points or none. One process still reads the whole backup; dividing its importers among machines is the next step.
