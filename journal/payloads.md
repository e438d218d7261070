# Payloads in the write path, and reads without a query vector

## Problem

A payload must change atomically with its vector, through splits, handoffs, repair and recovery. Rows without one should cost what they did, and a node of 0.6.0
must never run a request whose payloads it would drop. [The protocol](../docs/protocols/write.md#writes-that-depend-on-the-stored-point) has the result.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where a payload lives | In the row, in the cell and in the ID shard. A search returns it without another round trip, and either side can rebuild the other. It doubles the bytes, as for vectors. | Only in the shard: a filtered scan needs it in the cell. Only in the cell: each update and each check for an unchanged row would read a cell. |
| How an old node refuses it | One record with a second tag, used only while the new components are set | An added component alone is ignored by an old node, which would acknowledge a write without its payload. A new record for each request would double every handler. |
| Payload updates | The shard's leader merges at admission, and logs a plain upsert | A merge in the log: intents, cells, handoffs and repair would each need a second kind of change, and a repeated one is not idempotent. The price is that an update copies the vector. |
| An update of an absent id | It writes nothing, but the client's session records it | An answer without a log entry could come from a deposed leader, and a retry could get another one. |
| Delete by filter | A loop in the caller: list a page, then send deletes with the condition | A job on the nodes needs its own rule for when it ends, and for late writes. Ordinary deletes already have both. |
| Scroll | In the order of ids, with the next id as the cursor | A position in a segment needs a pinned snapshot, which expires, and is lost with its node. |
| The order of a segment's ids | Sorted on first use, and softly cached at 12 bytes per row | A stored index would cost every segment, also where nobody scrolls. |
| Export | Payloads after the matrix of the `.npy` file; version 1 if there are none | A second file per part needs its own checksum and rename. Version 2 for all would stop 0.6.0 from reading backups that it can represent. |

## Columns on ID shards

Counts, scrolls and deletes first parsed every payload of a shard, because its segments had no [columns](../docs/filters.md#cost). One node and its client on two cores,
200,000 points of 64 dimensions with payloads of about 200 bytes, four fields, and a filter that matches 1,000 points. Three alternating runs; the requests are medians over HTTP:

| | Parsing each row | With columns |
|---|---|---|
| Count | 266, 142, 176 ms | 14, 8, 10 ms |
| Scroll of 100 points | 189, 88, 130 ms | 25, 17, 33 ms |
| Delete | 360, 252, 321 ms | 94, 85, 138 ms |
| Node CPU for the import | 31, 25, 29 s | 36, 31, 23 s |

Parsing grows with the collection, and columns with the matches, so shards now have columns. A profile of the import puts all column building at 17% of the node's samples, for cells and shards together.

## Other costs

- **Rows without payloads.** The same import without payloads took 17, 19 and 19 s in 0.6.0, and 23, 23 and 18 s in this release, with all its other changes. One profile of each
  had 1,130 and 1,047 samples in the node's Java code, and 29% more time in the JIT compiler for this release. The cause is not isolated further.
- **Vectors as text** were the slowest way in and out. Jackson's parser for decimals replaced the JDK's, after agreeing with it on a million random and halfway inputs. An import of 100,000
  JSON lines went from 12.0, 16.3 and 15.3 s to 13.9, 13.6 and 13.8 s, and a JSON page of 10,000 vectors from 312, 347 and 318 ms to 284, 321 and 287 ms. The first is within the noise; formatting dominates the second.
- **Vectors in JSON responses** were parsed again after formatting, to find the values that a reader with float64 would round wrongly. A test of all 2^31 magnitudes found one, 7.038531E-26, so
  the gateway now compares with that. A JSON page of 10,000 points takes 2.1 times as long as the Java client's. The gain was not measured by itself.
- **Large payloads.** One node with a heap of 512 MiB stored 14,000 payloads of 60 kB, split its cell, and returned each of them in a scroll.

## Checking

Each checked upsert repeats its id and vector in its payload, so any read shows a payload that belongs to another version. Each update sets a revision, which the
checker follows like a register. Three mutants test the checker. The simulator caught a handoff that drops payloads after 2 seeds, an unchanged-row check that ignores
them after 6, and a repair that drops them after 104.

## Large payloads

A cell's size is the larger of its points and its payload bytes divided by 2 KiB, so the default limit allows 254 MiB of payloads. A sum of both terms would have changed the
cells of every collection with small payloads. The bytes of removed rows are estimated by the mean of their segment, which can cause one split too many until it is rewritten.

The lookups of a repair end their reply after a chunk of payloads, and the coordinator asks for the rest. [Searches](search-payload-memory.md) reserve their memory.
