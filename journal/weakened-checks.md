# Checks that were weakened before 0.5.0

A model that had changed none of these tests ran each old check on today's code. None of the loosened tests fails on correctness. Two aids
of the simulator hid bugs. "Only speed" means that the old bound is an expected failure beside today's test, unless the row says otherwise.

| Item | Check | Result |
|---|---|---|
| E4 | `CellSizeTest`, bulk writes on other seeds | Only speed. 15 of seeds 4 to 33 fail: 12 with an oversized cell, 3 with one cell too many after merges. Seed 4 is the expected failure. |
| E4 | Its retirement checks | Subject gone: cells retire themselves, which `NewGroupTest` checks |
| E5 | `QueryLoadTest`, Zipf load at 95% | Only speed: the busiest node has 102 to 104% |
| E5 | Ramp below 1.3 times the mean | Restored for two cases. Only speed for two: 0.52 against 0.33, and 0.66 against 0.59. |
| E5 | Reports that understate a cell's cost | Only speed: a node is offered 318% |
| E5 | Splits for query load | Subject gone |
| E6 | `QueryRoutingTest`, queries to each replica | Only speed: one of three gets none |
| E6 | 10,000 queries within 5 ms | Only speed: 24 complete, and the rest within 30 ms |
| E6 | At most 25 requests in an overload | Restored |
| E7 | Large writes never wait for the tick, 2,000 samples | Restored in `WriteAdmissionTest`, with 9 rows. The old 100 rows per request exceed the rate at which the throttle starts. |
| E8 | `MaintenancePolicyTest`, under 200 buffered rows | Only speed |
| E9 | `HandoffWarmUpTest`, no wait at twice the maximum size | Only speed: the limit is 2.5 |
| E10 | `AdmissionTest`, refusal at 30 ms | Restored |
| E10 | Exact marks, and credits 200 us apart | Subject gone: pauses are random and proportional. The new spacing is checked exactly. |
| E11 | `FaultScheduleTest`, the severe fault comes first | Subject gone: chaos now draws more orders, and still at most one severe fault per round |
| E12 | The 32-server hotspot after a warm-up of 4 s | Restored |
| E13 | `QueryExecutionTest`, 16 scans at a time | Subject gone: a query sends one request per node, in one round |
| E16 | The history was cleared after accepted data loss | Restored. It hid [a superseded row](rebuilt-cell-serves-superseded-row.md) and [an undone write](recover-drops-committed-intent.md). |
| E16 | Pinned clients may fail, and contended writes have no latency bound | Open, and only speed. Without both exemptions, 150 seeds of `OVERLAPPING_ORDERS` pass. Of 150 with stalls (`REQUESTS_AT_STEPS`), 12 fail: writes take up to 3.4 s, or a pinned search runs out of its 2 s. |
| E16 | Errors count only in `AVAILABILITY` scenarios | Open. The others may take a group's majority, and the checker does not track which. All require success 15 s after the last fault. |
| E16 | `LARGE_CLUSTER` has weight 0 | Only speed, without a test: a seed takes minutes, so it runs by name |
| E17 | No checker compares reads | Restored in part: `SurvivalChecker` compares gets and exports with earlier reads. [Searches may differ](unacknowledged-write-reverts.md). |
| E17 | Chaos excuses errors with two impaired nodes, needs a list of faults, and keeps the page cache | Open. Its clients do not know the placements, and it has no privileges. The simulator's `CELL_OUTAGE` and `POWER_CUTS` cover these cases. |
| E18 | The mutation check skipped seeds that fail anyway | Restored: such a seed fails the check |
| E18 | Nothing detected the removal of a rebuilt cell's watermarks | Restored: `RecoverySourceTest.rebuiltCellIgnoresALateInsertionOfADeletedPoint`. `RecoveryFenceTest` covers the retired donor. |
| E21 | `SchemaTest` missed swapped components | Restored: schemas have the components' names from 0.5.0 on, and a name may not move |
