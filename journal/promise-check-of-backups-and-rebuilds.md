# A promise check of backups and rebuilds

A model that wrote none of the code tested five builds from 4c2fc4a5 to d799a4f3 for 45 minutes. It found no lost data, wrong answer, crash or leaked secret, and four smaller issues. A short repetition on 7e334958, which the counts omit, found nothing.

## Method

Clusters of 1 to 5 node processes shared 3 or 4 cores of a busy machine, in a network namespace. Each request and reply was recorded, and checked with each id as a regular register.
The checker reported doctored results that lacked, repeated or reordered a neighbor, or had a wrong distance or a stale version.

The faults were kills of one, two and all nodes, power losses, emptied disks, `recover`, pauses, partitions, one-way cuts and packet loss. A preloaded library hid pauses from the nodes and
the Java client, made clocks jump by up to 25 hours, and ran them up to 20 times as fast.

| Promise | Test | Checked |
|---|---|---|
| A [backup](../docs/backups.md) has every write that was acknowledged before it began | A restored collection counts as a read during its backup. The targets were a directory, and SeaweedFS behind a proxy that broke connections. Commands were killed and paused, and ran concurrently with prunes. | 26 restores with 2.9 million points; 18 faults of nodes, 8 killed commands, 35 broken connections |
| Increments are right after a purge, a `recover` from an old disk and a collection's replacement | A restore into a new cluster, compared bit by bit, with settings and aliases | 3 restores of 6 collections |
| Damage fails a restore and leaves the collection empty; the next backup is intact | Flipped, truncated, swapped and removed objects. The next backup had `--full` after a flipped chunk. | 9 kinds. A damaged start is harmless to a restore. |
| No log has a secret; tokens have their roles | TLS, the log level `TRACE`, wrong keys; full and unshared targets | 370 KB of logs |
| A [rebuild](../docs/protocols/rebuild.md) keeps answers exact, and ends | `--churn`, and drifted data with the default timers. Under `--churn`, some searches had a `k` above the point count, so they had to return every point. | 38,000 searches, 129,000 written rows, 23 rebuilds, 33 faults, of which 3 needed `recover` |
| Scans are confirmed, also on caches and query loops | 24 points that keep moving around the queries, through Java clients of 0.7.0 and 0.6.0 | 230,000 searches, 102,000 rounds of scans on caches, 30 faults |
| Kernels and routing are exact with AVX2 and AVX-512 | Up to 600 clusters with duplicates, ties and outliers, at scales from 1e-42 to 3e36 | 58 data sets, 27,000 searches |
| A late or repeated write replaces no later one | Java, Python and HTTP on 400 ids. HTTP writes were delivered again, or for the first time, up to 80 s late, also after 2,400 newer sessions had expired. | 18,000 written rows, 3,600 late requests, 25 faults |
| A request uses an alias's current target | Constant switches among three collections | 20,000 requests, 940 switches |

The counts omit one run whose history was not checked because the test's time limit ended it.

## Finds

Each has a row in the [known issues](../docs/known-issues.md).

1. The procedure that erases a point from a target leaves it there if an incremental backup starts during the full one.
2. After a cell is lost during a write, `backup create` fails after 160 s. The manual names only a lost ID shard as a cause.
3. Three failed attempts to read an S3 object abort a restore's import, so it cannot resume.
4. A write that is repeated after 409 during an alias switch can be in both collections: some rows in the old one, and all in the new one. That happened to 7 of 6,700 HTTP and Python writes beside 309 switches, and to none of 2,600 Java writes.
   Each HTTP request used one collection, as promised. The check had demanded that of a whole call, and now does so only for Java and for HTTP writes without a 409.

Restarts were slow on the busy machine. A node on one core listened after 13 to 31 s, and one of an earlier build after 11 to 18 s. Five nodes on four cores once needed 60 s after a power loss. The cause was not established.

## Not tested

- AWS itself, NFS, a power loss of the target, and backups during an upgrade from 0.6.0.
- More than 5 nodes, and so relays of caches and stripes; more than 1.4 million points; rebuilds of more than 16,000 points.
- Guarantee 5 was not checked request by request, and no latency was measured. The rates were below 1,000 searches/s, so the query loops had few probes to share.
- Payload updates under faults, the asyncio client, and `coppice estimate`.
