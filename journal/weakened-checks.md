# Checks that were weakened before 0.5.0

A model that had changed none of these tests ran each old check on today's code. None of the loosened tests fails on correctness. Two aids
of the simulator hid bugs. "Only speed" means that the old bound is an expected failure beside today's test, unless the row says otherwise.

| Item | Check | Result |
|---|---|---|
| E4 | `CellSizeTest`, bulk writes on other seeds | Only speed. 15 of seeds 4 to 33 fail: 12 with an oversized cell, 3 with one cell too many after merges. Seed 4 is the expected failure. |
| E4 | Its retirement checks | Subject gone: cells retire themselves, which `NewGroupTest` checks |
| E5 | `QueryLoadTest`, Zipf load at 95% | Only speed: the busiest node has 102 to 104%. The test now bounds that at 106%. |
| E5 | Ramp below 1.3 times the mean | Restored for two cases. Only speed for two: 0.52 against 0.33, and 0.66 against 0.59. |
| E5 | Reports that understate a cell's cost | Only speed: a node is offered 318% |
| E5 | Splits for query load | Subject gone |
| E6 | `QueryRoutingTest`, queries to each replica | Only speed: one of three gets none |
| E6 | 10,000 queries within 5 ms | Only speed: 24 complete, and the rest within 30 ms |
| E6 | At most 25 requests in an overload | Restored |
| E7 | Large writes never wait for the tick, 2,000 samples | Restored in `WriteAdmissionTest`, with 9 rows. The old 100 rows per request exceed the rate at which the throttle starts. |
| E8 | `MaintenancePolicyTest`, under 200 buffered rows | Only speed. Dropped: [larger buffers](small-clusters.md#write-buffers) are cheaper. |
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

[known-bugs-of-0.5.0.md](known-bugs-of-0.5.0.md) has the other items.

## Tests that changed from b719639a to a0448003

A model that made none of these changes read each one.

| Test | Result |
|---|---|
| `ReturnedDiskTest` | As strict: it waits on a current map, and all three seeds fail without `admitLocalNode` |
| `HeapLimitsTest`, in place of an expected failure | Stricter, but [reverted with its fix](memory-limits-exceed-heap.md); the expected failure is back |
| `SharedAddressTest`, in place of one in `ClockLeadTest` | As strict; the step now needs a new clock id |
| The scenario `LOST_ACTIVE_VOTER` | Its timing changed, because it rarely reached its recovery; the checks are equal. Of 60 seeds, 9 rebuild both kinds. |
| `RecoveryScripts`, `DemotedVoterTest`, `LiveMajorityTest` | They pass `--accept-data-loss` where nodes may have been evicted. **Restored:** no data may be at risk there, and only runs without the flag count as lossless. |
| `DiskLosses` | **Weaker, and justified:** the known wait of two voters [includes an uncommitted promotion](simulator-misjudges-two-seeds.md), as a quorum does |
| `ReadinessProbe` | A stricter probe and a gentler workload: `chaos` [awaits promotions](chaos-overlooks-demoted-voter.md). An expected failure keeps that case. |
| `FaultInjector`, `StalledDiskTest`, `InputErrorTest`, `ResumedNodeTest`, `RepeatedTermTest`, `FastLeaderClockTest`, `test_restored_disk.py` | Stricter |

## Four tests that changed from bca1739f to 758aeb60

A model that made none of these changes read them. `PauseTest` has further cases. `RebuiltShardClientTest` and `test_retries.py` have further
tests, and the same assertions in the old ones. `PointWriterTest` still requires an exact mode of the lock file, which is now
[0666 instead of 0660](export-lock-blocks-owner.md) in a shared directory.

## Tests that changed from 6fc9491 to bca1739f

A model that made none of these changes read each one, and removed a fix where that left a doubt. Three tests had lost strictness.

| Test | Change | Result |
|---|---|---|
| `OverloadTest`, far queries | The p99 may reach 90 ms instead of 50; in between, the test is aborted | **Weaker, and not restored.** It is [only speed](far-query-overload-latency.md). The near case keeps 50 ms. |
| `FrozenHandoffTest` | Its first write precedes the freeze, and the set-up moves a leader | **Weaker.** The limits are equal, and it still fails without both the backoff and the leader's rejection. But `ReadOnlyLeaves` hides the removal of the refusal in `RejectedLeaves`, which a cell led by 0.5.0 needs. `RejectedLeavesTest` now detects that; no test covers its call in `CellWriter`. |
| `PauseTest` | Two cases pause for 2 s instead of 6 | **Restored:** they run with both. The shorter pause is the harder one to detect. |
| `RecoveryIntentTest`, new in this range | An export observes the write instead of a get; writes are dropped for 40 s instead of 32; the expected failure moved to the export | As strict: all three cases fail without `IntentReplay`. The get now fails, which is a [new limit](recover-drops-committed-intent.md). |
| `IntentMemoryTest` | Replies are delayed only once an intent is open | As strict: the bounds are equal, and without the memory check it fails with 414,720 bytes against 196,608 |
| `AdmissionRoundTest` | It compares the remaining rows instead of counting them | Stricter |
| `StalledDiskTest` | The set-up waits up to 5 s for a leader | As strict: no time passes if one exists, and otherwise the set-up threw |
| `RestartRuleTest`, `LostCellWriteTest`, `RecoverySourceTest` | Restarts that must cause a wait are reboots | As strict. `LiveMajorityTest` requires that the plain restarts serve. |
| `RecoveryStepTest` | Each seed runs with every kind of loss | Stricter |
| `test_unsent_batches_are_refused` | The failure is that of a whole request | As strict for that case. After refused ids the write [now goes on](write-stops-at-lost-cell.md), which two other tests check. |
| The simulator | A crash at a disk operation keeps tmpfs, unless it is a power loss | As on a real machine |
| The simulator | It checks searches during a recovery, requires success after one, and skips no seed of a mutation | Stricter |
| `QueryRoutingTest`, `QueryLoadTest`, `HotspotScaleOutTest`, `RaftSimulationTest`, `SchemaTest` | Further cases or tighter bounds | Stricter |

The other changes add tests, constructor arguments, or options whose defaults are the old values.

**Open.** On bca1739f, the mutation `restarted-seed-needs-no-proof` survives 10,000 seeds. The cause was not traced.
