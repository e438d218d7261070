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

## Leaves on the heap

A profile on a node put 35 to 57% of a filtered search into the mask, most of it for loading, copying and verifying chunks of 256 bytes to test a few rows each.

| Change | Reason |
|---|---|
| The heap has the leaf of each row, 2 bytes, from the first filter on. It replaces the bounds of each 64 rows. | A condition becomes a few ranges of leaves, for scalars and locations alike. Only rows in a boundary leaf need the file. |
| The mask of a part's blocks is a superset, and a row is tested exactly when it enters the shortlist | Half of the rows of a city lie in boundary leaves, but only about a hundred rows ever enter. A negation asks its operand for a subset. |
| Up to one candidate in 32 rows is listed when the filter is bound, and the other conditions test the list | Ten matches took four passes over a bitmap of the whole segment. |
| Two ellipses decide 64 locations at a time | The scalar test was 9% of a search in a circle. |
| The boxes of 32 leaves are tested at once | Finding and classifying the leaves of a city was 9%. |

CPU time per query of one node, in us: the range of six measurements in three alternating runs on a busy machine. The first four changes were measured together.

| | No filter | 22% independent | 3.9% correlated | 0.15% correlated | 0.15% independent | 0.001% independent |
|---|---|---|---|---|---|---|
| Before | 51 to 71 | 151 to 176 | 149 to 188 | 274 to 306 | 242 to 381 | 65 to 92 |
| The first four, with other changes to queries | 58 to 66 | 89 to 105 | 100 to 126 | 154 to 207 | 100 to 126 | 35 to 61 |
| Boxes too | 54 to 73 | 98 to 108 | 72 to 108 | 176 to 206 | 90 to 133 | 50 to 64 |

Listing up to one row in 8, and ranking up to one in 48 without codes, left the correlated 0.15% as it was and made the correlated 0.45% slower.
One byte per row was not built: with 256 quantiles per axis, an estimated 44% of a city's rows would be undecided.

## Write buffers

A buffer tested each row through a predicate, and then scored its codes even if no row had matched. It now compares a summary of 64 rows at once, and ranks few matches directly.
A search of a buffer of 2,000 rows without a match took, in us:

| | Range | Circle |
|---|---|---|
| Before | 22 to 28 | 45 |
| With summaries | 17 and more, during compilation | 18 |
| Also without the codes | 1.4 and more, during compilation | 0.9 to 1.2 |

## The cost to unfiltered queries

Three one-core nodes with the same 300,000 `drives` points took turns on one core, 21 times for 0.3 s each. The ratios are those of neighboring turns.

| | Median CPU time per query | Median ratio, and quartiles |
|---|---|---|
| Release 0.6.0 | 55 us | |
| Without payloads | 43 us | 0.75 of 0.6.0 (0.67, 0.80), with all other changes since |
| With payloads of 200 bytes and one field | 43 us | 1.00 of the previous row (0.93, 1.14) |

In `bench/run-scan-benchmark`, the mask and cursor checks alone gave a time ratio of 0.98 (0.96 to 0.98 over 9 rounds).

## What remains

The goal is met in 8 of [12 cases](../docs/filters.md#measurements) if FAISS is given the matching ids, and in 10 if it must find them.

- At 0.001%, FAISS computes ten distances in 5 us, without a socket. Twice its rate would leave a node 2.5 us, which is less than its system calls take. A node needs 40 to 50 us to read all its cells.
- At 0.15%, FAISS reads 1,500 vectors, or 6,000 cache lines, in about 120 us. The goal leaves 60 us, of which a request that ranks ten rows already takes 40 to 50. Listing the circle's 4,500 rows,
  testing two more columns and ranking the rest touches 10,000 lines or more, by estimate. So the goal needs a cheaper request, and candidates that are ranked by their codes.
- In the correlated 0.15%, the matches lie in a few large segments and the query's own drive is excluded, so the ball is large. Neither listing nor masking costs less than 150 us there.
- A cell without a match costs more than 5 us once the search has a radius. The filter takes about an eighth of that. The rest is the coordinator's and the node's work per cell, and a test of the cell's bounds that rarely succeeds.
- pgvector's HNSW index with more edges might reach recall 0.99. It was not built.
