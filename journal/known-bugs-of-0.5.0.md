# What became of the limits and leads of 0.5.0

Models collected these items from the documents, the journal and the code of 0.5.0. A model that wrote none of the fixes compared each with the
journal, the code and the tests of 0.6.0. Bugs that were shown on real processes have their own files. *XFAIL* names a test that was expected to fail then.

This is the state of 0.6.0. Later releases fixed many of its open items, and renamed or removed some of its tests. The [known issues](../README.md#known-issues) have the current state.

## A. Lost data or a wrong answer

| Item | Subject | Result |
|---|---|---|
| A1 | Two old disks lose writes unnoticed | [Fixed](two-old-disks-lose-writes.md) without a reboot: `RestartRuleTest.twoOldDisksStopTheirGroupsUntilTheyAreTrusted`. Open after reboots: XFAIL `UndetectableFaultTest.writeSurvivesTwoOldDisksAndReboots`. |
| A2 | With `--trust-disks`, one restored disk loses writes | [Fixed](trust-disks-skips-lossless-rebuild.md) where a lossless rebuild exists: `RepairSourceTest.waitingCellIsRebuiltAlthoughDisksAreTrusted`. Otherwise open after a reboot, as the setting's stated risk: XFAIL `KnownIssuesTest.writeSurvivesOneRestoredDiskAlthoughDisksAreTrusted`. |
| A3 | Evicted nodes acknowledge writes that are lost | [Fixed](evicted-nodes-acknowledge-lost-writes.md) with a lease: `DemotedVoterTest` and `LiveMajorityTest.evictedMajorityServesNothingWhileTheRecoveredNodeIsDown`. |
| A4 | `recover` during a partition | [Open](recover-during-partition.md); the writes are kept and reported: XFAIL `UndetectableFaultTest.writeOfTheMajoritySurvivesARecoveryOfTheMinority`. A run on both sides was not examined. |
| A5 | Two voters win one term | [Fixed](both-voters-replaced-across-partition.md): `ErasedVoterTest` |
| A6 | A memory snapshot or running clone | [Partly fixed](memory-snapshot-restores-sync-position.md): `LiveMajorityTest.resumedMemorySnapshotLosesNoWrite`. XFAIL `LiveMajorityTest.memorySnapshotLosesNoWriteOfARunThatTheLaggingVoterMissed` and `LiveMajorityTest.secondInstanceOfARunningNodeLosesNoWrite`. |
| A7 | `recover` loses what survivors lack | [Fixed](stale-shard-overrides-current-cell.md) for what a present disk has: `RepairStepTest`. A halted shard [needs consent](halted-shard-rebuilt-without-consent.md): `RepairSourceTest.haltedShardThatDiffersFromTheCellsNeedsConsent`. [No read returns](export-returns-unfinished-write.md) a write that a lossless rebuild undoes: `RepairIntentTest`. |
| A8 | A hidden pause gives stale reads | [Fixed](hidden-pause-stale-read.md): `PauseTest`. Open for a sender that was paused too: XFAIL `UndetectableFaultTest.pauseThatIsHiddenFromANodeAndItsClientCausesNoStaleRead`. |
| A9 | Clock rates over 5% apart | Fixed for one fast leader, and for drift that was measured before the grant: `ClockRateTest`. Open for two fast voters, or across a change of leader. No real suspend was tested. |
| A10 | A delayed plain HTTP write overwrites | [Fixed](delayed-plain-write.md) with the token, and open without: XFAIL cases of `test_delayed_http_upsert_does_not_undo_a_delete` |
| A11 | A late retry or an unknown write overwrites | [Fixed](timed-out-write-overtakes-later-write.md) with the token: `LateWriteTest`. Without it, [fixed](expired-retry-overwrites.md) until many later clients have expired: XFAIL `SessionTableTest.earlierSequenceIsAbandonedAfterManyClientsHaveExpired`. |
| A12 | An unacknowledged write appears and vanishes | [Refuted](unacknowledged-write-reverts.md) as a broken promise. `SurvivalChecker` requires that the write survives. |
| A13 | Empty seeds found a second cluster | [Fixed](empty-seeds-found-second-cluster.md): `IdentityTest.emptySeedsFoundNoClusterUnasked` |
| A14 | Row ids overwrite; headers and column order | Fixed for [ids](second-import-overwrites-first.md) (`RowIdImportIT`), [numbered columns and long headers](csv-rows-misread.md) (`PointReaderTest`). Open for a short numeric header: XFAIL `test_csv_header_of_decimal_numbers_is_not_stored`. |
| A15 | Damage to the WAL's tail; a failed sync | [Fixed](wal-tail-damage-counts-as-torn.md): `WriteAheadLogTest.detectsLossOfTheLastBatchTogetherWithItsSyncMarker`, `WriteAheadLogTest.persistsRecordsOfAFailedSyncThatThePageCacheDoesNotEvict` |
| A16 | Segment damage cancels in the checksum | [Fixed](segment-damage-hides-point.md): `CheckedChunksTest.noTwoFlippedBitsCancel` |
| A17 | Directory copies are no backup; a restore deletes nothing | Copies are old disks: A1. An import is promised to delete nothing, and restores exactly into an empty cluster: `ClusterIT.exportRestoresIntoASecuredClusterOfAnotherSize`. |

## B. Crash or hang

| Item | Subject | Result |
|---|---|---|
| B1 | One of 1,001 nodes halted | The [likely cause](read-replicas-halt-leader.md) and the [lost trace](fatal-error-trace-lost.md) are fixed: `AppendBudgetTest`, `FatalErrorIT`. Not rerun at that size. |
| B2 | A read error or failed sync stops the node | Intended, and [now also for segments](failed-segment-sync.md): `DiskSegmentStorageTest.onlyAFailedSyncIsNotRetriable`. An inaccessible mapped page does the same. When the segments of one of three running nodes were truncated, it stopped with `SIGBUS` and left `fatal-error.log`; every search stayed exact, and a delete succeeded. |
| B3 | Diverged histories halt a group, or a node exits | The halt is intended: `RestartRuleTest.divergedGroupsHaltAndTheirNodesKeepRunning`, `ShardRollbackTest`. A node exits if both histories used one term. The setting `--trust-disks` prevents that with random terms: `RepeatedTermTest`. [Fixed](trusted-disks-repeat-term.md) for `recover --trust-disks` on restored disks too: `RepeatedTermTest.nodeOfAnotherHistoryKeepsRunningAfterRecoverHasTrustedRestoredDisks`. |
| B4 | A lost disk and a restart stop a group | [Fixed](live-majority-waits.md): `LiveMajorityTest.servesAfterOneLosesItsDiskAndAnotherRestarts`. Open after a reboot: XFAIL `LiveMajorityTest.servesAfterOneFailsAndAnotherReboots`. |
| B5 | A live majority waits for an absent node | Fixed as B4: `LiveMajorityTest.servesAfterAllStopAndTwoRestart`. [Open](returned-voter-cannot-restore-majority.md) with a demoted voter: XFAIL `LiveMajorityTest.servesAfterADemotedVoterReturnsInsteadOfAnActiveOne`, and `LiveMajorityTest.servesAfterAllStopForAMinuteAndTwoRestart`, which served in 0.5.0 if the absent voter was demoted. |
| B6 | Two empty disks, or an old and an empty one | [Intended](live-majority-waits.md#what-remains), as no intact majority remains: `RestartRuleTest.oldAndEmptyDiskTogetherStopTheirGroups`. The audit's run was not repeated. |
| B7 | A lost disk blocks a new group beside 0.4.0 | Open: XFAIL `NewGroupTest.newCellToleratesALostDiskWhileANodeRunsAnOldRelease` |
| B8 | A missing segment file ended every start | [Fixed](chaos.md#a-missing-segment-file) before 0.5.0, and [a bug of that fix](missing-segment-id-reused.md) since: `SegmentRetentionTest`. The cause is unproven. Chaos seed 305801985 ran for 34 minutes on 758aeb60 without an exit, and [found refused writes](deposed-leader-holds-probe.md), now fixed: `CutOffCellLeaderTest`. |
| B9 | WAL replay exhausts the heap | [Fixed](wal-tail-prevents-start.md) for an unchanged heap: `WalLengthTest`. Open if the heap shrinks: XFAIL `test_node_replays_its_wal_with_a_smaller_heap`. |
| B10 | Queries without a radius stall event loops | [One such stall](departure-stall.md) is fixed: `LeafCoverageTest`. Not examined at a billion points. |
| B11 | Clients' CPU time after a hotspot | A matter of speed: that run had [no wrong answer or lost write](scale.md#release-050). By reading, choosing a replica takes time in proportion to the cell's replicas, whose number is now [limited](planner-orders-too-many-replicas.md). Why the time stayed high is unknown; not rerun. |
| B12 | Many clients in one process exhaust its descriptors | Clients share the [budget](descriptor-limit-halt.md), so the process keeps descriptors for its files. Open: at the limit a connection is refused, although others are idle. XFAIL `TransportBudgetsTest.idleClientsLeaveADescriptorToAnotherClientOfTheProcess`. |
| B13 | An idle client loses all addresses | [Fixed](idle-client-loses-addresses.md): `CoppiceClientTest.idleClientFollowsAChangeOfAllAddresses`. A simultaneous change still needs names. |
| B14 | Deletes fail once the reserve is used | [Fixed](full-disk-stops-checkpoints.md) in part: `SpaceReserveTest.checkpointsKeepTheLogWritableOnAFullDisk`. Open if buffered rows exceed the free space: XFAIL `FullDiskTest.logIsTruncatedAlthoughBufferedRowsExceedTheReserve`. |
| B15 | Two cells without a majority after one disk loss | Fixed in 0.4.0: `ErasedVoterTest.eitherVoterIsReplacedOnItsOwnSocket`. [Open again](both-voters-replaced-across-partition.md) for the lower address on a new machine: XFAIL `KnownIssuesTest.lowerOfTwoVotersIsReplacedOnAnotherMachine`. Seeds 7070524 and 8035958 pass on bca1739f, but a seed replays only on its own commit. |

## C. Security

| Item | Subject | Result |
|---|---|---|
| C1 | One certificate; any certificate of the CA is a node | No broken promise: `credentials` creates a CA per cluster and keeps no key, and other certificates are refused: `CredentialsTest.admitsOnlyTheClustersCredentials` |
| C2 | Without credentials, local processes have full access | No broken promise: that is the documented loopback mode, whose limits `HttpSecurityTest` checks |
| C3 | Replacing a token fails requests | Open: XFAIL `test_old_and_new_token_are_valid_during_a_replacement`. A second valid token would be a feature. |
| C4 | No encryption; what `purge` misses | [One leak](split-rewrites-purged-vector.md) is fixed: `CellTest.handoffCarriesNoVectorThatAPurgeHasDropped`. The rest is documented as before; XFAIL `test_purge_erases_a_center_that_equals_a_deleted_vector`. |
| C5 | Clients displace each other at the limits | Intended; [more limits](request-memory.md) now refuse instead of halting: `TransportBudgetsTest`. Fairness was not examined. |

## D. Other broken promises

| Item | Subject | Result |
|---|---|---|
| D1 | Large hotspots fail requests | [Open](hotspot-fails-requests.md): XFAIL `HotspotContainmentTest.scaleOutMarksNoNodeAsDownAndItsFailuresEnd`. `HotspotScaleOutTest.suddenHotspotFailsNoQuery` passes in 0.7.0. |
| D2 | One cell got 529 replicas | [Fixed](planner-orders-too-many-replicas.md), in the simulator. In 0.7.0, [caches](caches.md) replace read replicas, and the limit is gone with its tests. |
| D3 | Failures with 17 impaired nodes after hotspots | [Not reproduced](hotspot-fails-requests.md) on 1,000 simulated nodes, nor in `HotspotContainmentTest.faultsAfterAHotspotFailNoRequest`. The real run's generators were saturated, which the simulator does not model. |
| D4 | A hotspot with 5,000 writes/s fails queries | Open, as D1. Excess writes are [now refused](overloaded-writes-end-unknown.md) unless a node stalls: `WriteOverloadTest`, with XFAIL `WriteOverloadTest.excessWritesAreRefusedDespiteAShortStallOfTheLeader`. The 20 s of later failures were nearly all the generator's backlog. |
| D5 | Hotspots of three cells; one slow recovery | Open, as D1: XFAIL `HotspotContainmentTest.hotspotOfSeveralCellsMarksNoNodeAsDownAndItsFailuresEnd`, in which no node is marked as down and the failures end. The slow recovery is only speed, and was not rerun. |
| D6 | Saturated nodes under ramps and Zipf load | Only speed: XFAIL `QueryLoadTest.nearlyBalancesZipfLoadAt95Percent`, `QueryLoadTest.equalizesRampAtOtherUtilizations`. The [hotspot of 250 cells](hotspot-fails-requests.md) passes in 0.7.0: `QueryLoadTest.relievesANodeWhose250CellsAreOffered32Cores`. |
| D7 | 17 write errors in an overload | Not reproduced: no record of that run remains, and 24 simulated nodes under a query overload failed none of 1,548 writes (`HotspotContainmentTest`). Writes can still fail on saturated nodes, as in D4. |
| D8 | Errors after a power loss of all nodes | [Rerun](power-loss-on-nine-nodes.md) with the original window. Open if a node fails again before its groups have committed: XFAIL `LiveMajorityTest.servesAfterOneFailsAndAnotherReboots`. |
| D9 | Overload fails requests to healthy cells | [Fixed](hot-cell-sheds-other-queries.md) for cells on other nodes: `QueryRoutingTest`. Confined to the overloaded nodes in `HotspotContainmentTest.overloadedCellAffectsOnlyItsNodesAndOnlyWhileItIsOverloaded`. Otherwise open, as D1. |
| D10 | Cold nodes, or a hotspot during `purge`, shed queries | Only speed; not rerun |
| D11 | A starting node delays queries | Only speed; not rerun |
| D12 | Groups returned 7 s late after a pause beside a dead voter | [Not reproduced](failover.md#a-pause-that-overlaps-a-dead-voter): `PauseBesideDeadVoterTest` |
| D13 | Queries of every cell at 2,000/s | Only speed; not rerun |
| D14 | A query that outlasts the departure horizon fails | Open: XFAIL `DepartureHorizonTest.slowQuerySucceedsWhilePointsMove`. The horizon is now [shorter on small heaps](departure-log-heap.md). |
| D15 | Healthy cells need other groups | [Open](lost-id-shard.md): XFAIL `HealthyCellTest`, `FrozenHandoffTest.writeToAFrozenLeafNeedsNoRecipient`, and `RepairIntentTest.getNeedsOnlyItsShard`, a case that worked in 0.5.0 |
| D16 | Only a near node relays writes | [Fixed](relay-needs-near-node.md): `DistantRelayTest`. A node that is stopped or cut off cannot answer its own HTTP callers; [the Python client moves on](python-paused-nodes.md). |
| D17 | Unknown instead of refused | [Fixed](unknown-instead-of-refused.md): `LostCellWriteTest`. That a partial result lists the healthy cells that it has not read is intended: `QueryExecutionTest.boundsTheScansOfAPartialResultAndListsEveryUnreadCell`. |
| D18 | Writes without `client_id` are refused after a pause | Intended, as such a write [may be late](delayed-plain-write.md). A token now suffices too. |
| D19 | Refusals and evictions after a rebuild | Intended; the two minutes [no longer restart](restart-extends-read-only-period.md): `RecoveryFenceTest.restartDoesNotStartTheReadOnlyPeriodAgain`. [Open, and longer](delayed-write-after-shard-rebuild.md), without a token: XFAIL `RebuiltShardClientTest.callerWritesOnceTheReadOnlyPeriodHasEnded`. |
| D20 | Oversized cells | Only speed: XFAIL `CellSizeTest.keepsUpWithBulkWritesOnAnotherSeed`. The flood of one cell was not rerun. |
| D21 | The query rate on 400 nodes | Only speed |
| D22 | The tree's shape and storage balance | Only speed |
| D23 | Gaps of the operator's tools | [Several files](unusual-files-refused.md) now import: `PythonFilesTest`. Open: XFAIL `test_hdf5_file_with_an_opaque_attribute_is_imported`. `REQUESTS_FAILING` and the exit code of `bench` are documented as before. |
| D24 | Slight overload goes undetected | Only speed; not rerun |

## E. Weakened checks

[weakened-checks.md](weakened-checks.md) has E4 to E13, E16 to E18, and the `SchemaTest` of E21.

| Item | Subject | Result |
|---|---|---|
| E1 | Longer windows for nine machines | Restored for one machine; open, as D8 |
| E2 | The model and flood of `OverloadTest` | Only speed; the old values were not rerun |
| E3 | Its tuned 50 ms case | Only speed, and [loosened further](far-query-overload-latency.md) |
| E14 | `DiskFaultIT` waits for a demotion; `ReadTest` restarts three members | [Both restored](trusted-disks-hid-waits.md) |
| E15 | The simulator and chaos trust disks after a loss and a restart | [Removed from chaos, and confined in the simulator](trusted-disks-hid-waits.md): XFAIL `KnownWaitTest` |
| E19 | Gaps of the Spin model | Open: [the new model](live-majority-waits.md#model) has the same gaps |
| E20 | Unaudited areas | Model testers found bugs in hidden pauses, `--accept-data-loss`, address changes and Python. Several machines and other processors were not examined. |
| E21 | Long runs precede the final commit | Open; each result names its commit or build |
| E22 | A load that ends on a timer | [Fixed](rolling-change-outlasts-load.md): `test_rolling_restart_to_new_addresses_fails_no_request` |
| E23 | No stored data of 0.5.0 | Fixed: `cli/src/test/releases/0.5.0`, `StoredDataIT` |

## Leads

| Lead | Result |
|---|---|
| `recover` with TLS or mixed releases | A model tester found nothing in 20 recoveries with TLS. [One bug](upgraded-recover-trusts-half-filled-shard.md) after an upgrade is fixed: `ShardRepairTest`. |
| `recover` after a power loss of a cell's survivor | [Fixed](recover-drops-cell-log-tail.md): `RepairStepTest` |
| A query during a hidden pause misses a moved point | [Fixed](hidden-pause-stale-read.md), unless the scanning nodes are paused too: `QueryExecutionTest.restartsAfterAHiddenPauseBetweenItsScans` |
| Damage cancels in codes, boxes or the Bloom filter | [Fixed](segment-damage-hides-point.md): `CheckedChunksTest` |
| A power loss of a backup's disk | [Fixed](interrupted-export-destroys-backup.md): `PointWriterTest.exportSurvivesTwoCrashesAtAnyRename`. No test drops unsynced writes. |
| First export pages exceed the cursor limit | [Fixed](slow-readers-halt-node.md): `TransportBudgetsTest.startsNoExportWhileEarlierPagesAreUnsent` |
| Other messages exceed a frame | [Fixed](large-map-blocks-join.md): `NettyTransportTest.deliversAMapThatExceedsAFrameAndLetsOtherMessagesPass`, `ReplyDeparturesTest` |
| Long round trips prevent elections | [Fixed](long-round-trip-prevents-failover.md): `ElectionTest.majorityElectsLeaderDespiteRoundTripsAboveTheElectionTimeout` |
| A deleted corrupt segment halts a node | [Fixed](deleted-corrupt-segment-halts-node.md): `DiskSegmentStorageTest.unlinksAPreservedFileThatAnotherProgramHasDeleted` |
| An `Error` leaves a future unfinished | [Fixed](client-error-leaves-future.md): `CoppiceClientTest.errorOnTheIoThreadFailsTheRequest` |
| A Python fork while a pool's lock is held | Refuted by reading: the pools have [no lock](python-interrupt-deadlocks-client.md), and a child creates [its own transport](python-pid-reuse-drops-writes.md) |
| Blocked writes fill a client's window | [Fixed](blocked-writes-fill-window.md): `BlockedWriteTest` |
| A lost cell starves a batch | [Fixed](lost-cell-starves-batch.md): `HttpApiTest.startsEverySearchOfABatchDespiteALostCell` |
| A large Python write stops at a failed batch | [Fixed](write-stops-at-lost-cell.md): `test_rows_after_a_lost_cell_are_sent` |
| Uploads over a slow link fail | [Fixed](export-over-slow-link.md): `SlowLinkTest` |
| A query refuses its own second round | [Fixed](query-refuses-own-round.md): `QueryExecutionTest.delaysARoundThatItsOwnScansWouldMakeTheNodesRefuse` |
| One-hot data gives no split plan | [Fixed](one-hot-cell-does-not-split.md): `PlannerTest.oversizedCellOfOneHotVectorsSplits` |
| An import just after `recover` fails | [Fixed](import-after-shard-rebuild.md): `UploadWindowTest.failsAfterOutlastingTheWriteRefusalOfARebuiltShard` |
| A locked data directory exits with 1 | Refuted by reading: the "duplicate node" of exit code 2 is a running copy (`NodeConflictException`), and a lock is another failure |
| An `add` of 2 GiB throws | [Fixed](importer-interrupt-drops-rows.md): `CellSorterTest.addDoesNotCopyAllVectorsAtOnce` |
| Contradiction 1: search by id and ties | [Fixed](search-by-id-omits-point.md): `test_search_by_id_includes_its_point_among_identical_vectors` |
| 2: a demotion after 5 or 10 s | Fixed in the README |
| 3: what `purge` erases, and when | Fixed in the changelog; see C4 |
| 4: the meaning of `timeout_s` | Refuted by reading: it bounds one request, and a batch that has made progress starts another |
| 5: chaos allows no overload failure | Fixed in `docs/chaos.md`: the check is stricter than the guarantee |
| 6: repair stops without the directory | The guarantees now say so; only the directory places replicas. Demotions [now go on](no-demotion-without-directory.md): `IdleDemotionTest`. |
| 7: frozen leaves need both cells, or stay readable | Fixed in the guarantees: only writes need both |
| 8: the ids of a write that `close` fails | [Fixed](client-error-leaves-future.md): `CoppiceClientTest.closeListsTheIdsOfAnUnfinishedWrite` |

## Where the documents promised less than the requirements

| Item | Subject | Result |
|---|---|---|
| 1 | The majority counts only active voters | [Open](returned-voter-cannot-restore-majority.md): XFAIL `LiveMajorityTest.servesAfterADemotedVoterReturnsInsteadOfAnActiveOne` |
| 2 | Old disks lose writes unnoticed | Fixed without a reboot, and otherwise open: A1, A2 |
| 3 | Faults that are not covered | Two winners of a term are fixed: A5. Open: A4, A6. Malicious nodes were not examined. |
| 4 | Evicted nodes serve; two clusters | Fixed in part, and otherwise open: A3, A4 |
| 5 | `recover` loses writes; disks must honor `fdatasync` | Fixed for what a present disk has: A7. Disks that ignore a sync were not examined. |
| 6 | No snapshot across ids | Refuted as a broken promise: A12 |
| 7 | Clock rates and hidden pauses | Fixed in part, and otherwise open: A8, A9 |
| 8 | An unknown write or late retry overwrites | Fixed with the token, and otherwise open: A11 |
| 9 | A delayed HTTP write overwrites | Fixed with the token, and otherwise open: A10 |
| 10 | Unknown instead of refused; healthy cells in `missing_cells` | The first is fixed, and the second intended: D17 |
| 11 | A live majority waits | Fixed without a reboot or demotion, and otherwise open: B4, B5 |
| 12 | Requests need other groups | Open: D15 |
| 13 | Elections, overload and hotspots | Open: D1. The delay of an election is only speed. |
| 14 | Waits for handoffs and read replicas; tokens; old upgrades | The waits are only speed. Tokens are open: C3. Upgrades from before 0.4.0 were not examined. |
| 15 | Capacity is extrapolated | Only speed: D21 |
| 16 | No splits for query load or of ID shards | Only speed: D22 |
