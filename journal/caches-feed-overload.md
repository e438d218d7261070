# Caches grew until the memory was full

Found by a tester (a model) of 0.7.0 on 1,008 half-core nodes. Under a hotspot that moved every 10 s, the caches rose from 1,027 to 18,910 in five minutes.
One cell whose scans needed 1.6 cores got 184. Without any client, those caches then took 125 cores. After a power loss, 244 GB were copied again for no query.

## Causes and fixes

| Cause | Fix |
|---|---|
| A cache on a busy node counted as no capacity, so the planner added others, which made more nodes busy | In a set of eight or more, a cache counts as at least one load margin |
| Each cell kept its caches for 5 minutes, however many cells did so | The idle caches of the cluster are at most 1.5 times the recent peak of those in demand |
| A cell that lost its hotspot kept caches for its *ordinary* demand, as if its voters could serve only two margins each | The voters count as able to serve an average cell |
| An idle cache pulled 20 times per second | Twice per second, unless the pulls bring entries |
| Cache sets are durable, but copies and demand are not | A restarted node copies nothing that the set lists as ready. The planner either removes it, or lists it as unready, which orders the copy. |

## Measurements

The planner's fluid model, with 200 nodes and 125 cells. Every 10 s, 30% of the queries move to five random cells. One seed; the caches after 260 s, and the copies in 300 s.

| Mean load; slowest node's speed | Before | With the floor, and idle caches at twice the peak | And with the average cell | Copies before, after |
|---|---:|---:|---:|---|
| 0.5; 0.5 | 2,916 | 1,234 | 825 | 3,401, 3,897 |
| 0.7; 1 | 3,161 | 1,541 | 1,140 | 3,892, 5,082 |
| 0.7; 0.5 | 4,702 | 2,522 | 1,966 | 6,375, 6,516 |
| 0.9; 0.5 | 4,452 | 3,290 | 1,682 | 5,223, 8,731 |

The highest utilization was the same within 0.1. Twice the peak still left 3.3 times the hot cells' caches in a test, so the ratio is 1.5. With that, a cell whose
nodes all slow down gets 42 caches instead of 73, and its cluster 70 instead of 181.

**The floor at first applied to every set,** and left a node whose 250 small cells were hot at 105 to 113% instead of 96 to 106% (six seeds). That showed an older bug: the
test of that case passed only with its own seed. A caller compares two random copies, so two overloaded voters of four copies get a sixth of the queries, however idle the
others are. A small set now grows while that share exceeds 0.02 cores. At 0.01 the node fell to 70 to 73%, but another test's caches rose from under 360 to 418.
The table precedes both changes.

**Cost.** A hotspot that returns to a cell after visiting several others copies it again: 2 to 67% more copies above, where it returns often. A hotspot that
alternates between two places still copies nothing. A cache that was idle learns of its cell's outage up to 0.5 s later.

**Rejected.** Adding an idle cache's CPU time (0.007 cores) to the existing price of its writes would still have allowed that cell 119 caches. Dropping every lost cache,
also after a purge, would have left a hot cell without caches until its overload was noticed again.

None of this has run on 1,000 nodes yet.

**Tests.** `BusyClusterTest`; `CacheTest.restartCopiesNoCacheWithoutDemand`, `.cacheWithoutReadsAndWrites*`.
