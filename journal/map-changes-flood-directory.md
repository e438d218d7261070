# Changes of cache sets cost the directory its leader

Found by a tester (a model) of 0.7.0 on 1,008 nodes. The directory lost its leader eight times without a fault, always while cache sets changed quickly.

**Cause.** The reply to each node's report has the facts that the node lacks, unless they exceed a page. A cache set counted as 64 bytes, although it has up to 5 KB,
and nothing limited the sum over all nodes. The replies filled the leader's link, and its heartbeats waited behind them. A new leader made it worse: it listed
every cache as unready until its node had reported, and so changed all sets twice.

The simulator shows it with 200 nodes on links of 70 MB/s, and 90 sets of 300 nodes that change five times per second: the leader's link was full, and it lost its term after 6 s.

| Option | Result |
|---|---|
| Only count the sets' true size | Replies of up to a page each are still 300 MB/s for 1,000 nodes; not run |
| Limit how often the planner publishes | Delays the relief of a hotspot, and leaves the same flood of node records and placements; not run |
| **Pace all deltas above 4 KB at 10 MB/s per sender** | Chosen. A refused node asks a random other one, as it does for a large delta. The leader's link stayed under 45%, nearly all of it replication, for 20 s. |

A new planner also keeps the published readiness of a cache until its node has reported.

The tester also saw `status` with 0 points after those elections. By reading, the command and the JSON then give the count as unknown, and only the Java record has 0, beside `isPointCountKnown`; that is unchanged.

**Cost.** In such a flood a node's map lags by about 3 s instead of 1. A report without a delta does not renew the membership lease.

**Tests.** `MapFloodTest`; `BusyClusterTest.newPlannerKeepsCachesReady*`. It has not run on 1,000 real nodes.
