# The planner gave one cell 529 replicas

**Found by** the [run of 1,001 nodes](scale.md). Five nodes of the hot cells stalled and were marked as down, and failures outlasted the hotspot.

**Cause.** The planner sized a cell by its demand and the room on other nodes, and learned what members cost the leader only once half of them
served. It adds them in one step, so that was too late. The measurement also left out replication: 5,000 writes/s to 529 members need 5 cores of one event loop.

**Fix.** Each leader reports how many members it can keep current (`LeaderCapacity`), from its measured message cost, the lease interval, the write rate
and the dimension. A hot set stays within the least of its leaders' figures. The measured limit still applies afterwards.

`HotspotContainment 1000 2000 60 1 50 15 1` simulates 1,000 nodes, 2,000 clients and 20,000 uniform queries/s, with 100,000 queries/s and 5,000 writes/s
on one cell for 15 s. It charges for replicated bytes, which the simulator did not. One run each:

| | Without the fix | With it |
|---|---|---|
| Replicas | 543 | 113 |
| Failed hot queries, of 1.5 million | 264,000, throughout | 131,000, all in the first 10 s |
| Failed hot writes, of 75,000 | 65,000 | 32,000 |
| Last start of a failed request, after the hotspot's end | 7 s, and failures continued until the run ended | Under 1 s |
| Failed requests to cells on other nodes, of 810,000 | 12 | 1, in the first second |
| Nodes marked as down | 0 | 0 |

The simulator has no link bandwidth, and did not reproduce the nodes that were marked as down.

**Tests.** `HotspotContainmentTest`. The tests of the limit were deleted with it, when [caches](caches.md) replaced read replicas.

**Cost.** A nearly idle node overestimates its message cost, up to 1 ms, which allows 125 members. 5,000 writes/s allow at most 82. Demand beyond them is
refused. A leader that runs 0.5.0 reports no figure, and a directory leader that runs it ignores it.
