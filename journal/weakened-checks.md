# Weakened checks

## Reviewed for 0.8.0

A model that had changed none of these tests reviewed them. No restored test fails on correctness.

| Check | What was weaker | Result |
|---|---|---|
| `tools/rolling_change.py` | `--rate` was halved after failed runs | **Restored:** [a run at the default rate](rolling-upgrade-test.md#from-070-on-idle-cores) failed no request |
| A call through an alias uses one collection | [Dropped](promise-check-of-backups-and-rebuilds.md#finds) for Python, after it had found a bug | **Replaced** by `test_each_call_reaches_one_collection_while_the_alias_keeps_switching`. `test_retry_stays_*` covers HTTP retries. |
| `OverloadTest`, far queries | Skipped when the bug showed | An expected failure from 50 to 90 ms. Seed 6 has 56.4. |
| `QueryLoadTest`, Zipf load at 95% | The same, which also skipped the check for events | An expected failure from 100 to 106%; events fail it. The skip hid that seed 1 has had 104.7% since 0.7.0. Of seeds 1 to 20, 19 exceed 100% in both releases, and one 106%. |
| Three tests of the log wait 100 ms | The log alone no longer detects the loss of its last batch | **Replaced** by `LiveMajorityTest.lossOfTheLastBatchOfALogLosesNoWrite`, which does not wait. It fails with the mutation `sync-position-ignored`. |
| `MovingPointTest`, `RepairSearchTest`, `ShardRollbackTest` | No vector outside the data's range | **Restored** beside the others. The set-up chooses the point by the owner of that space. |
| `IntentMemoryTest` | Its leaders stay | **Replaced** by a case with churn |
| `WriteOverloadTest`, a stalled leader | Dropped Raft messages keep two leaders apart | Left: otherwise the overload ends, and the expected failure does not show |
| `WriteRelayTest`, `FilteredQueryTest`, `AliasSwitchTest` | 800 messages; fewer seeds and ids | **Restored,** and all pass. The relay test has 642 against 700. |
| `KnownIssue.expectFailure` | Any failed assertion passed | Each use now has a boolean, a text that the failure must contain, or a range. So do those of `ElectionTest`, `LocalityTest` and `drainsSlowDownOnBusyNodes`. |
| `OverloadTest`, seed 15 in place of 5 | A seed that passes guards the limit | **Weaker by 1 ms,** and left: seed 5 must stay within 51 ms, and has 50.3. [No fix](overload-onset.md) was free. |
| `OverloadTest`, the small overload | Its rate follows the answers | As strict for its subject: the excess is fixed, and each second is checked. **Weaker** for capacity: it now allows a loss of about 10% instead of 3%, as the class's other tests do. |
| `RebuiltShardClientTest` | Three tests got `dated-` ids | **Weaker:** an undated caller could write after a rebuild, and now cannot. The old case is the expected failure `newUndatedCallerWrites*`. |

The ranges leave room for other random choices, so a smaller regression passes:

| Expected failure | Measured | Upper limit |
|---|---:|---:|
| Failed requests in `HotspotContainmentTest` | 16,876 and 1,619 | 35,000 and 5,000 |
| The backlog in `CongestedClientTest` | 0.9 s | 2 s |
| A search's wait in `PartitionedRequestTest` | 3.6 and 10.0 s | 7 and 10.1 s |
| Points lost of 100 in `DivergedRebuildTest` | 45 | 75 |
| Syncs per election in `ElectionTest` | 15 | 30 |
| Caches per needed one in `BusyClusterTest` | 5 | 8 |

**Left as they were.** The older changes that the sections below call justified or only speed were not rerun. CI runs no mutation, and the two surviving ones were not traced.
The simulator and `chaos` keep their exemptions. Tests that need S3, root, mounts, curl or AVX-512 are skipped without them.

**Known issues without a test.** Two attempts did not show their bug in the simulator:

- 4 to 16 slow writers of one id, with retries of 0.4 to 2.5 s, failed no write of a fast client. The slowest took 5.0 s.
- With random message delays of up to 0.9 s, a search and a write succeeded after the loss of their leader.

Most others need real CPU contention, a proxy or a billion points, or have no known cause.

## Weakened before 0.5.0

A model that had changed none of these tests ran each old check on today's code. None of the loosened tests fails on correctness. Two aids
of the simulator hid bugs. "Only speed" means that the old bound is an expected failure beside today's test, unless the row says otherwise.

| Item | Check | Result |
|---|---|---|
| E4 | `CellSizeTest`, bulk writes on other seeds | Only speed. 15 of seeds 4 to 33 fail: 12 with an oversized cell, 3 with one cell too many after merges. Seed 4 is the expected failure. |
| E4 | Its retirement checks | Subject gone: cells retire themselves, which `NewGroupTest` checks |
| E5 | `QueryLoadTest`, Zipf load at 95% | Only speed: the busiest node had 102 to 104%. [In 0.7.0](#tests-that-changed-from-eb91bec8-to-340e4d55) it has up to 100.1%. |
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
| E18 | Nothing detected the removal of a rebuilt cell's watermarks | Restored: `RepairSourceTest.rebuiltCellIgnoresALateInsertionOfADeletedPoint`. `RecoveryFenceTest` covers the retired donor. |
| E21 | `SchemaTest` missed swapped components | Restored: schemas have the components' names from 0.5.0 on, and a name may not move |

[known-bugs-of-0.5.0.md](known-bugs-of-0.5.0.md) has the other items.

## Tests that changed from 8123ee72 to f76fa540, and in 0b0be7b0

A model that made none of these changes read them. It ran the old check where a row gives a result. None of those fails on correctness.

| Test | Change | Result |
|---|---|---|
| `ImportTest`, a repair during an import | The importer could succeed or fail in any stage | **Restored:** it must fail unless the import had ended. The importer is cut off until the repair, so that does not depend on the seed. |
| The scenario `CHANGING_MACHINES` | Orderly stops replaced 3 of 11 faults, which changed every seed | **Restored.** The new mix is the scenario `STOP_TICKETS`, which has five nodes and must redeem a ticket. |
| The mutation `scan-ignores-later-handoff-step` | Its text occurred twice, so it could not be applied | **Restored,** but not run |
| `MeteredCluster`, the small model | A reply to a cache has 512 KiB, as in production, instead of 16 KiB | Weaker, and restored. With 16 KiB, two cases of `HotspotContainmentTest` had failed requests 5 s after the hotspot. They pass since the later fixes of the caches' start. |
| `QueryRoutingTest`, a paused client | 2 or 3 requests in 3 s instead of none | **Weaker, and justified:** they report the waiting queries |
| `WriteAheadLogTest`, `LogReplayFuzzTest`, `SegmentRetentionTest` | They wait 100 ms for the synced sequence | **Weaker, and justified:** the restart rule covers a log that loses its end sooner, and a new case keeps the old check for a sole voter |
| `CacheTopologyTest`, `QueryLoadTest`, the connections in `QueryRoutingTest` | At most 312 caches; a relay may lack children; ready caches may change their order; fewer connections | Subject gone: the tree has two levels, and a client keeps two caches |
| `WriteAdmissionTest`, `WritePacerTest` | Scans use 2/3 of a core instead of 1/2; other periods | As strict: new cases check the periods at lower loads exactly |
| `PayloadWriteTest` | Six clients instead of one | As strict: more searches arrive at once. It also passes with one. |
| `HttpTokenTest`, `TransferIT` | 2,100 other clients instead of 300; one point stays before the import | As strict: both are needed to reach the old state. `FileImportIT` resumes an import into an empty collection. |
| `test_point_always_uses_one_client_id` | Replaced | Subject gone: tokens order the writes of an id |
| `test_max_cells_bounds_the_work` | It checks all points within the exact distance, instead of an empty result | As strict, and independent of the tree |
| `CorruptionTest`, `PayloadFileTest` (0b0be7b0), `test_dashboard.py` | Another message, order of keys, or element | As strict: the comparisons are still exact |
| `StuckIntentTest` | The cell's logs stall until the intents have filled the memory | As strict: the upper bound and the write are checked as before, and the memory is now always full |
| `CatchUpTest`, new in this range | It counts installed snapshots instead of offers | As strict |
| `HotspotScenario` | Nodes start within 1 s, and the uniform phase takes 5 s instead of 3 | A gentler start and equal costs, so its first seconds cannot be compared with earlier runs |
| `FailoverTest`, `SnapshotCatchUpTest`, `MeteredCluster.runPeriod` | Lower limits; an expected failure became assertions; no node may count as slow | Stricter |

The other changes add cases or arguments, or follow renamed code.

**Two random seeds fail on 018866e8,** and neither on correctness. In 5000398, one of three disks is emptied, jumps of their clocks end the membership leases of the other two nodes, and both
restart. That [wait](../docs/guarantees.md#restarts) is documented, but `KnownWait` has no constant for it. In 5000091, a write amid merges and moves succeeds after 2.98 s instead of 2.9; the cause was not traced.

## Tests that changed from eb91bec8 to 340e4d55

A model that made none of these changes read them, and ran the old check where one was loosened. None of the old checks fails on correctness.

| Test | Change | Result |
|---|---|---|
| `QueryLoadTest`, 1,000 nodes | Under 160 caches instead of 130 | **Restored:** it gets 116 |
| `QueryLoadTest`, 250 cells on one node | A bound of 120% replaced the expected failure at 100% | **Restored** as an ordinary assertion: the node has 97% |
| `QueryLoadTest`, Zipf load at 95% | A bound of 106% replaced the expected failure at 100%, and the check for events was lost | **Restored** beside the bound. Seed 1 passes; seeds 2 and 3 have 100.02% and 100.15%. So small a miss depends on the random stream, so it aborts the case as a known issue. |
| `QueryLoadTest`, two cases of many cells that share nodes | The set-up puts all voters in blocks | As strict: that is the old placement, which [stripes](stripes.md) would relieve without any cache |
| `PartitionKeyTest`, new in this range | 360 points instead of 600, half the rounds, and then half of all cells instead of 2 for a circle | **Restored,** all three. The circle read 4 cells with 360 points, and reads 2 with 600. |
| `LocalityTest`, bulk import | 12 to 17 nodes instead of 24 to 100; larger clusters have 24 cells per node and looser bounds | **Weaker, only speed:** with stripes and 6 cells per node, 12 adjacent cells no longer always share a node. The old cases are an expected failure. |
| `ArchitectureTest` | It ignored the annotation `Added` in package cycles | **Restored:** `Added` has its own package |
| `KnownIssuesTest.suddenHotspotFailsNoQuery` | Deleted, for cases whose hotspot starts a second later | **Restored** in `HotspotScaleOutTest`, as an ordinary assertion |
| `CutLinkDemotionTest` | A write must succeed, instead of the expected failure of an election within 30 s | **Restored** beside the write, and passes. The old precondition, that the cut leader still leads, is what the fix removes. |
| `HandoffWarmUpTest` | Caches replace learners; the oversized donor no longer had to start them | **Restored** for caches. The donor no longer chooses their nodes, so that case is gone. |
| `MaintenancePolicyTest` | Under 700 buffered rows instead of 250; 5 rewrites per row instead of 20 | **Weaker, and justified:** it is a [measured trade-off](small-clusters.md#write-buffers), and the other bound is four times as strict |
| `SearcherAllocationTest` | One of 8 searches allocates nothing instead of one of 2, and each after the first under 1 KiB | **Weaker, and justified:** the compiler allocates up to 360 bytes in arbitrary searches, and an uncompiled kernel hundreds of KiB. The old check passed three runs, so that noise was not reproduced. |
| `BatchSearchTest` | 256 searches in flight instead of 128 | Subject gone: a [window](large-k.md#files-of-such-queries) replaced the constant, and a new case bounds the wait |
| `LiveMajorityTest.secondInstance*` | Each client reaches one side of the partition | As strict: the expected failure no longer depends on which side a client picks |
| The simulator | Odd seeds have payloads and filters, and every fifth seed has caches | The checks are stricter, but 6 of 10 seeds have another workload. `SimulationTest` also passed once with the old workloads. `OutageSearchTest` keeps its workload. |
| `ReadReplicaLimitTest`, `LeaderCapacityTest`, `ReplicaReadinessTest`, `ReadReplicaProbeTest`, one case each of `ReplicationTest` and `QueryLoadTest` | Deleted | Subject gone: read replicas |
| `HotspotScaleOutTest`, `OverloadTest`, `PartitionedRequestTest`, `QueryRoutingTest` | Expected failures became assertions | Stricter |

The other changes add cases, payloads or arguments, or follow the new formats.

## Tests that changed from c2c4f6e2 to 89888011

A model that made none of these changes read each one. No fault test has a looser limit or another seed, and none is newly skipped or expected to fail.

| Test | Result |
|---|---|
| `mutations.toml` | **Restored.** The code of two mutations had moved, so the simulator could not apply them. Nothing noticed, because `.ci/run` runs no mutation. All 93 compile again, and only those two were run. The simulator catches `handoffs-begin-during-recovery` after 4 seeds. **It missed `recipient-takes-writes-before-seal` in 3,000**, which it once caught after 738; when that changed is unknown. `CellTest` catches it. |
| `SearcherTest`, near-duplicates; new in this range | It had lost its limit of 2,000 scanned rows. **Restored** for the lower quartile of 15 queries; the median was 2,028 with one of six seeds. Its limit of parts stays at 60 instead of 20, against 228 without the rule. |
| Tests of the fan-out repair and the subtree rebuild, and the empty-scan ratio in `CellMemoryTest` | Removed with their code. `RebuildPolicyTest`, `RebuildTest` and `TreeRebuildTest` cover the replacement. |
| The simulator's orders and steps | Those of the new rebuild replace those of the old, in the same scenarios and at the same intervals |
| `ConvergenceCheck` | It now waits for the end of a rebuild. **Weaker, and justified:** during a later one it checks the cover invariants only in the new tree, because drained leaves copy its nodes at any level. |
| `ByteCodesTest` | Its lower bounds left with their method. `CenterCodesTest` checks the replacement at every magnitude. |
| `BatchBuilderTest` | As strict: it pins the new bound of 5 ms exactly |
| `ExpiredSessionTest` | The other clients now write distinct ids concurrently. The assertions are equal, and a case with 2,100 clients is new. |
| `MemorySegmentStorageTest` | The same assertions, after a wait for the thread that closes arenas |
| `RebuildPolicyTest`, new in this range | Its hotspot still needs 2.1 cores. The other load fell from 0.9 to 0.3, so that the hotspot and not the total load delays the estimate. |
| `tools/rolling_change.py` | **Weaker, and justified:** 0.6.0 may refuse an upgraded log with exit code 1 instead of 2, but only with the message about a later release. That release cannot change, and the node must still start with the new one afterwards. |
| `ImportTest`, a full disk | Changed by the reviewing model itself, so not yet checked by another. A truncation of the log could end the full state, so the test now caps the free space at 60 KiB. Its seed and assertions are equal. |
| `WriteAdmissionTest`, `WriteQueueTest`, `FullFollowerTest`, `WriteSenderTest` | As strict, or stricter |

## Tests that changed from b719639a to a0448003

A model that made none of these changes read each one.

| Test | Result |
|---|---|
| `ReturnedDiskTest` | As strict: it waits on a current map, and all three seeds fail without `admitLocalNode` |
| `HeapLimitsTest`, in place of an expected failure | Stricter, but [reverted with its fix](memory-limits-exceed-heap.md); the expected failure is back |
| `SharedAddressTest`, in place of one in `ClockLeadTest` | As strict; the step now needs a new clock id |
| The scenario `LOST_ACTIVE_VOTER` | Its timing changed, because it rarely reached its recovery; the checks are equal. Of 60 seeds, 9 rebuild both kinds. |
| `RepairScripts`, `DemotedVoterTest`, `LiveMajorityTest` | They pass `--accept-data-loss` where nodes may have been evicted. **Restored:** no data may be at risk there, and only runs without the flag count as lossless. |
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
| `RepairIntentTest`, new in this range | An export observes the write instead of a get; writes are dropped for 40 s instead of 32; the expected failure moved to the export | As strict: all three cases fail without `IntentReplay`. The get now fails, which is a [new limit](recover-drops-committed-intent.md). |
| `IntentMemoryTest` | Replies are delayed only once an intent is open | As strict: the bounds are equal, and without the memory check it fails with 414,720 bytes against 196,608 |
| `BatchBuilderTest` | It compares the remaining rows instead of counting them | Stricter |
| `StalledDiskTest` | The set-up waits up to 5 s for a leader | As strict: no time passes if one exists, and otherwise the set-up threw |
| `RestartRuleTest`, `LostCellWriteTest`, `RepairSourceTest` | Restarts that must cause a wait are reboots | As strict. `LiveMajorityTest` requires that the plain restarts serve. |
| `RepairStepTest` | Each seed runs with every kind of loss | Stricter |
| `test_unsent_batches_are_refused` | The failure is that of a whole request | As strict for that case. After refused ids the write [now goes on](write-stops-at-lost-cell.md), which two other tests check. |
| The simulator | A crash at a disk operation keeps tmpfs, unless it is a power loss | As on a real machine |
| The simulator | It checks searches during a recovery, requires success after one, and skips no seed of a mutation | Stricter |
| `QueryRoutingTest`, `QueryLoadTest`, `HotspotScaleOutTest`, `RaftSimulationTest`, `SchemaTest` | Further cases or tighter bounds | Stricter |

The other changes add tests, constructor arguments, or options whose defaults are the old values.

**Open.** On bca1739f, the mutation `restarted-seed-needs-no-proof` survives 10,000 seeds. The cause was not traced.

## The import's test of full disks

After the import's fence went to the cells too, `ImportTest.importerFailsWhileNoSegmentFits` failed: a truncation of the log freed enough space for the import to succeed. The test now keeps the free space
under 60 KiB. A model that did not make that change read it: the seed and the assertions are the same, and the disks stay full as the test's name requires.
