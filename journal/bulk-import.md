# Bulk import

## Batches per ID shard
The importer sent batches of 32,768 rows that spread over all 64 shards. With 550 cells, a shard leader then had about one
row for each message to a cell.

| Option | Result |
|---|---|
| Sort the buffered rows by cell | Not built. The importer would route every row, and would load one cell at a time. |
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
