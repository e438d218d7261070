# Exact filtered search

## Problem

A point was only an id and a vector. A model that tried the product as a new user would found that "similar tiles within 2 km, from the last year, from
another drive" needs a median k of 22,000, and that fetching 10,000 neighbors and filtering them found 42% of the right ones.

The goal was recall 1 at every selectivity, at twice the queries per core of the better of FAISS and pgvector at recall 0.99.

## Decisions

**The caller binds the filter.** The client checks a filter against the declared fields, and sends a `Condition` that names each field's type. The alternative was to
send the JSON and let each node bind it. Then a node with a stale map would refuse a field that was just declared, or would have to ask the directory during a query. Fields
are never removed or retyped, so a stale list is only incomplete, and only the caller must refresh it.

**One order for all scalar types.** Integers, floats, booleans and times become an int64 with the same order, and every range becomes a closed range of those. Fractional and
huge bounds are rounded once, in decimal arithmetic. So there is one comparison to get right.

**A column has two orders.** Its leaves list the rows by value, and its codes list the values by row. Neither suffices alone: by estimate, testing codes costs 0.5 ms per million rows even
for ten matches, and listing 20% of a segment costs more than the whole search. How many rows a scan will reach is unknown when it starts, so no threshold on selectivity chooses well. A
matcher therefore tests codes until they would have cost as much as the list, and then lists, which is at most about twice the better choice.

**Columns are in the file, not on the heap.** They take 16 to 20 bytes per value, against about 12 bytes of heap per row for everything else. Only the bounds and a hash of each 256 bytes are on the heap. A segment
that predates a field builds the same structure in memory on first use, so there is one evaluator for segments, and is rewritten in the background.

**Building a column has a budget.** At first it had none. A model that tested the product declared a keyword field on 4,000 strings of 60 KB, and the first search killed two nodes of three with 768 MB of heap, because a column is built on the heap.
Now the largest columns of a segment are omitted once all exceed the budget, and their filters parse payloads. Building in the file would keep those filters fast, and is not done.

**Locations are quantized to 10^-7 degrees,** which halves their size and allows 32-bit comparisons. A location within 9 mm of a circle, or in the unit on a box's edge, is decided from its payload.

**Libraries.** Jackson reads and writes all JSON, and `java.time` does the calendar. No bitmap library is used: a mask covers one segment, is dense, and is read by word inside the scan. No geometry library
is used either: the exact test is one haversine, which must use `StrictMath` so that replicas agree at the boundary. Neither choice was measured against a library.

**Departures carry the payload.** The first design said that ignoring the filter there only causes an extra scan. That is wrong for liveness: with fewer than k matches the ball is infinite, so every move anywhere
causes another scan, whose reply brings further moves. A scan now leaves out the departures whose new version fails the filter or the cursor.

**A search by id keeps its point out of order.** Ties go to lower ids, yet the first page must have the point. Its cursor therefore names the point, and later pages exclude it.

## What each change gained

One thread searched 15 segments of 1 million rows in all, one query at a time. Other load changed the times by a factor of two between runs, so the table divides them by the unfiltered time of the same run.

| Time, relative to no filter | 3.9%, correlated | 0.15%, correlated | 3.9%, independent | 0.15%, independent |
|---|---|---|---|---|
| Each reached part is masked whole (two runs) | 2.6, 3.1 | 3.0, 3.5 | 3.2, 3.3 | 5.2, 4.9 |
| Only the blocks that pass their boxes are masked, and chunks are loaded together (two runs) | 2.0, 4.1 | 3.1, 7.0 | 1.6, 2.9 | 2.1, 4.8 |

The second design scores half as many rows at 3.9% independent (6,200 against 12,300), and 4 to 34% fewer in the other three cases. **Its gain in time is not established:** on a node, it had a mean over two runs of 3,500, 2,300, 3,400 and 1,800 queries per
CPU-second in these cases, against 3,400, 3,100, 3,900 and 2,800 before, but the segments were also built by another partitioner. It stays because its work depends on the reached blocks and not on the size of a part.

These gained nothing beyond the noise of 10%, with the variants interleaved in one process:

- Masking a part whole if at most 1/256 or 1/64 of its rows can match.
- Taking more blocks in the first round when few rows match.

A band of 6 cm around a circle sent an estimated 0.6 rows per query to the JSON parser, which was 5 to 7% of the profile. The band is now 9 mm.

## The cost to unfiltered queries

In `bench/run-scan-benchmark` on 300,000 `drives` rows, the mask and cursor checks gave a time ratio of 0.98 (0.96 to 0.98 over 9 rounds). Masking by block gave 71.7 us against 72.9 us.

Two one-core nodes with 300,000 points each answered 2,500 unfiltered queries/s at the same time, and exchanged cores after each run (`bench --filter-percent 100`). Without payloads a query took 197, 221, 144 and 200 us of CPU time.
With payloads of 200 bytes it took 229, 205, 191 and 190 us, and scored 1 to 2% more rows. The means differ by 7%, which is within the goal of 10% but far less than the noise.

## What remains

The goal is met in 6 of [12 cases](../docs/filters.md#measurements).

- At 0.001%, FAISS is handed the ten ids and computes ten distances in about 10 us. A node needs 100 to 140 us to take the request and read all its cells. No server reaches twice that rate.
- At 0.15%, the profile is flat and bound by memory. Half of it reads columns: each candidate of the circle costs a chunk of 256 bytes for each further condition, because a chunk is the unit of verification. FAISS pays nothing for that step.
  Testing the further conditions only on the rows inside the ball, or smaller chunks, are the next things to try.
- In the correlated cases at 3.9% and 0.45%, the matches lie around the query, so the search scores about as many rows as without a filter, and pays for the mask besides.
- pgvector's HNSW index with more edges might reach recall 0.99. It was not built.
