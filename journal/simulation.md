# Whole-system simulation

## Problem

Tests of one module cannot show that Raft, handoffs, cross-cell writes and recovery are right together. Fault tests on
real processes reach few interleavings and cannot be replayed. [docs/simulation.md](../docs/simulation.md) describes the
simulator; this entry records how it got there and what it found.

## Few long runs or many short ones

The first simulator ran 25 s of random faults under steady traffic, on 5 or 6 nodes. It passed 1,560 seeds and found no
bug. Its profile was flat (codec 20%, event queue 14%, oracle 9%), so no local change could make it ten times faster.

| | First | Now |
|---|---|---|
| Events per seed | 627,000 | 18,800 |
| Answered searches per seed | 1,160 | 94 |
| Seeds per second and core | 0.4 | 11 |
| Bugs found in the system | 0 | 16 |

Nearly all of the gain is shorter runs, not cheaper events: a seed now does much less. What replaces the volume is aim.
Requests come in bursts just before a fault, faults follow the steps of operations, and each seed draws its own cluster. An
idle thread now handles a message in the event that delivers it, and durations come from a table; these two changes were
not measured alone. Passing messages by reference would save another 20%, but would hide codec and aliasing bugs.

Most bugs below were found by new *checks*, not by new faults: that no request fails while every group has a majority, and
that the cluster converges. The first simulator accepted any error during a fault.

Seeds 100,000 to 199,999 had one failure at 4c9241c (the last row below), and none at 4096585 with the last two fixes. With
JaCoCo, 3,000 earlier seeds covered 92% to 100% of the lines of Raft, RPC and each protocol package of the server, except the
directory's status report. The gaps led to `BULK_IMPORT`, graceful stops and shed queries. Exports, and splits for query load,
were not reached.

The run at 4096585 took 13 minutes on 13 virtual CPUs of a busy AMD EPYC machine, and simulated 285 hours. Some of its counters:

| Counter | Count |
|---|---|
| Runs with; without leases | 50,114; 49,886 |
| Exact searches; partial searches; gets | 9,331,198; 42,117; 13,607,137 |
| Point writes acknowledged; refused; unknown | 29,113,728; 458,587; 634,604 |
| Faults, of 20 kinds | 380,176; at least 3,558 of each |
| Faults at each of the 20 steps | 1,399 to 1,802 |
| Interrupted disk operations; files with unsynced data at a power loss | 17,190; 574,750 |
| Detected rollbacks; corrupt logs; corrupt segments | 5,243; 4,460; 4,400 |
| Handoffs begun; resumed after their seal | 777,208; 5,110 |
| Subtrees rebuilt; snapshots installed | 95,759; 640,920 |
| Retries deduplicated; abandoned; late insertions fenced | 295,798; 5,636; 134,237 |
| Departures followed; queries shed | 1,359,071; 535 |
| Outages of a cell; of the directory; of the directory alone | 2,249; 963; 257 |
| Searches in an outage, as predicted: exact; partial; failed | 21,175; 7,486; 22,731 |
| Writes in an outage: acknowledged; refused; reported as unknown but not applied | 29,052; 20,289; 817 |

Seeds 200,000 to 259,999 at 72f06ac had three failures. In 235,072 the final comparison of replicas was wrong: it routed with
the node's map, which can be ahead of the replica. It now uses the cell's own paths, and the seed passes. Seeds 213,704
(`FULL_DISK`) and 250,031 (`CUT_LINKS`) each [refused a write](refused-writes.md) on three nodes with one impaired.

Seed 501,436 at e8952d2, and 2,001,636 and 2,004,003 at 863088e, did not converge under planner churn (the last row below). Two of
them were reported as an open handoff, which suggested a loop. No handoff was stuck: the check names only the first defect at its
deadline, and the lasting one was a cell without leaves. All three pass with the fix, as do seeds 2,100,000 to 2,105,999 at 111e00a.

Seed 800,110 at d641ae6 was a bug of the simulator. The final comparison was the first to read a damaged segment, the node stopped
as it may, and the check waited for that node's read. It now compares all replicas again after the restart.

Seeds 5,022,423, 5,079,739 and 5,095,734 (`SPLIT_BURST`) at 44e2e48 timed out a write. A node kept two calls in
flight per cell, each of at most `chunkBytes`. These seeds draw 256 bytes, or 2 to 5 changes, and a call takes 0.3 s when the slow node
holds a lease. The 13 to 33 changes per second are fewer than the clients offer, so the queue grows. Production has 512 KiB per call.
The table shows the slowest write of each of 80 seeds, all with `chunkBytes=256`:

| Variant | Median | Seeds above 5 s | Failed | The three seeds |
|---|---|---|---|---|
| Unchanged | 2.0 s | 8 | 0 | Fail |
| A queued step is routed again if its leaf has changed (not adopted) | 1.8 s | 3 | 1 | Two pass |
| 2,048 bytes per call, as a control | 1.9 s | 0 | 0 | Pass |

The fault was that a cell's latency limited its throughput. A full batch now leaves at once, up to 16 calls, and only a partial one
waits, as in Nagle's algorithm. `WriteAvailabilityTest` delays a cell's messages by 150 ms: with two calls 130 of 200 ids time out, with 16 none.

Seed 6,484,024 at 1911f4f, the one failure of 100,000, had another cause. A donor decided to freeze when its tail was short, and then waited for
the open chunks, which a slow recipient received out of order. The tail grew to 31 chunks meanwhile, and the leaves were read-only for 8.9 s.
The donor now copies again if the tail exceeds one window; that seed's pause fell to 1.6 s.

## Bugs found

| Scenario | Symptom | Cause | Fix |
|---|---|---|---|
| `REQUESTS_AT_STEPS` | A wrong answer, in about 1 of 30,000 seeds | A move within a cell left no departure record, and a split then separated the two leaves. The fix for the next row had introduced this. | [Record all moves between leaves](departure-horizon.md) |
| `SPLIT_BURST` | A query over all cells never finished | Each handoff restarted it | Departure records move with their leaves |
| `RANDOM_FAULTS` | One lost disk stopped a cell for good | With one of three nodes down, a split founded the cell on two voters | The split waits |
| `LOST_DISK` | The same | The planner took a replica for broken as soon as its node reported again, and the leader removed a healthy voter | The delay counts from the node's return; the leader probes before it goes below three voters |
| `SINGLE_FAILURES` | Writes refused and queries stalled after a split | A node that knew part of a path sent requests to the unknown owner of a sibling leaf for 5 s | Such a call ends at once and repairs the map |
| `CELL_OUTAGE` | An ID shard took no writes for 60 s | Its leader repeated a transfer to a dead node, and each attempt stopped proposals. Real processes showed this at the same time. | Proposals stop only after the target has answered |
| `FULL_DISK` | The same for a cell | The target answered but could not sync | It must also have synced the log |
| `FULL_DISK` | Queries missed their deadline | A coordinator with a full disk waited for each of its lagging replicas | Such followers redirect reads |
| `POWER_CUTS` | A cell stayed in the map without any replica, in 3% of all seeds | The donor's leader crashed between `Begin` and `CreateGroup` | A request to a founding member creates it |
| `RANDOM_FAULTS` | A new cell never elected a leader | Members that missed `CreateGroup` started empty, and those never campaign | They start from the first configuration |
| `DIRECTORY_OUTAGE` | A partial result named healthy cells | The lookback lacked the clock factor of its check, so a query older than 1 s always restarted and waited for the lost cell again | Same factor in both |
| `CUT_LINKS` | Writes to healthy cells refused | A shard leader that received nothing blamed the cells | It verifies its own majority while writes wait |
| `CUT_LINKS` | The same | A probe that had started before successful writes failed after them | Its result is ignored |
| `CUT_LINKS` | A query missed its deadline | A coordinator that was cut off could not learn the successor of a retired cell | It gives up after 3 s, and the client asks another node |
| `CUT_LINKS` | The same | A client without hedge tokens stayed on a coordinator that was cut off | One hedge after 3 s needs no token |
| `RANDOM_FAULTS` | A learner stayed on its node without ever serving | The entry that added it was lost with its leader | A leader contacts a learner only after that entry has committed |
| `CELL_OUTAGE` | A needless partial result, in 1 of the first 100,000 seeds | A bound from an earlier, larger ball put a lost cell within rounding of the k-th distance | After a failed read, the final ball decides |
| `LATE_MESSAGES` | The empty cell of an aborted split was never retired | Each leader transfer or move of it restarted its timer | Only an incoming handoff does |

The first simulator reported 7 followed departures per query under faults. That was the counter: it grew on every pass over
a pending departure, not once per scan. Counted per scan it is 0.11 per query. Each of those scans also waited for a
needless map sync, which is gone.

## Inserted bugs

`simulation/run --mutations` at 2ca401f, and six of them at f815bab. The count is the first failing seed plus one; every seed draws its
own scenario. The schedules of the [restart rule](restart-rule.md) run first, on the Raft simulator.

| Inserted bug | Seeds | Scenario | Symptom |
|---|---|---|---|
| `acknowledge-before-fsync` | 65 | `POWER_CUTS` | Wrong answer |
| `wal-without-fsync` | 6 | `POWER_CUTS` | No recovery |
| `segment-without-fsync` | 3 | `FAULT_AT_STEP` | No recovery |
| `no-departure-record` | 1 | `MOVING_POINTS` | Wrong answer |
| `no-departure-record-within-cell` | 2,197 | `MOVING_POINTS` | Wrong answer |
| `departure-records-stay-with-donor` | 2,891 | `MOVING_POINTS` | Wrong answer |
| `no-restart-after-departure-gap` | 24 | `LATE_MESSAGES` | Wrong answer |
| `read-after-lease-expiry` | 3 | `FAULT_AT_STEP` | Wrong answer |
| `read-without-read-index` | 1 | `MOVING_POINTS` | Wrong answer |
| `acknowledge-before-lease-holders-apply` | 18 | `REQUESTS_AT_STEPS` | Wrong answer |
| `no-retry-deduplication` | 134 | `LATE_RETRY` | Wrong answer |
| `accept-abandoned-sequence` | 29 | `LATE_RETRY` | Wrong answer |
| `no-fence-for-late-insertions` | 4 | `RANDOM_FAULTS` | Wrong answer |
| `watermarks-stay-with-donor` | 303 | `DEPOSED_SHARD_LEADER` | Wrong answer |
| `open-intents-not-resumed` | 1 | `MOVING_POINTS` | Wrong answer |
| `drop-points-before-activate` | 1 | `MOVING_POINTS` | Wrong answer |
| `handoff-omits-concurrent-writes` | 1 | `MOVING_POINTS` | Wrong answer |
| `recipient-discards-without-asking` | 368 | `LATE_MESSAGES` | No recovery |
| `query-trusts-stale-tree` | 1 | `MOVING_POINTS` | Wrong answer |
| `partial-result-not-flagged` | 3 | `FAULT_AT_STEP` | Wrong answer |
| `write-to-lost-cell-not-refused` | 17 | `CELL_OUTAGE` | A refused write is seen |
| `restarted-replica-trusted` | 1 | `FORGOTTEN_ENTRY` | Two histories |
| `emptied-replica-trusted` | 10 | `OLD_AND_EMPTY_DISK` | Two histories |
| `recovering-replica-reads` | 4 | `READ_ON_RECOVERING_VOTER` | Stale read |
| `recovering-voter-confirms-reads` | 3 | `READ_ON_DEPOSED_LEADER` | Stale read |
| `recovering-vote-counts` | 1 | `FORGOTTEN_ENTRY` | An election without a quorum |
| `recovering-acknowledgment-counts` | 2 | `FORGOTTEN_TERM` | Two histories |
| `recovery-without-new-entry` | 2 | `FORGOTTEN_TERM` | Two histories |
| `recovery-before-commit` | 2 | `FORGOTTEN_TERM` | Two histories |
| `acknowledgment-of-entry-from-before-start` | 61 | `LATE_APPEND` | Two histories |
| `vote-in-election-from-before-start` | 7 | `LATE_VOTE_REQUEST` | Two histories |
| `erasure-counts-in-earlier-election` | 8 | `LATE_ERASURE` | Two histories |
| `repeated-vote` | 8 | `REPEATED_CANDIDACY` | A term is won twice |
| `grant-for-earlier-run-counts` | 8 | `REPEATED_CANDIDACY` | A term is won twice |
| `previous-configuration-ignored` | 5 | `DEMOTION_BY_DEPOSED_LEADER` | Two histories |
| `configuration-commit-not-persisted` | 9 | `RESTARTS_AFTER_DEMOTION` | No recovery |
| `no-demotion` | 90 | `ABSENT_VOTER` | No recovery |
| `no-promotion` | 17 | `CELL_OUTAGE` | No recovery |
| `erased-voter-not-replaced` | 272 | `ABSENT_VOTER` | No recovery |
| `write-acknowledged-with-erased-voter` | 11 | `ERASED_VOTER` | A write is acknowledged on one disk |
| `empty-voter-counts-toward-all` | 10 | `OLD_AND_EMPTY_DISK` | Two histories |
| `segment-checksum-ignored` | 894 | `RANDOM_FAULTS` | Wrong answer |
| `no-restart-after-dropped-ball` | 1,262 | `MOVING_POINTS` | Wrong answer |
| `recipient-takes-writes-before-seal` | 738 | `OVERLAPPING_ORDERS` | Wrong answer |

In an earlier run, `no-departure-record-within-cell` stopped at seed 1,865, on an unrelated bug that the changed timing had exposed
(the last `CUT_LINKS` row above). Read the symptom before trusting a detection. `drop-points-before-activate` became harmless when
the seal moved after the activation, and survived 3,000 seeds; it now drops the points at the freeze.

Four of these showed gaps. `watermarks-stay-with-donor` survived 1,500 seeds, and the two bugs about retries needed over
1,100: random traffic overwrote the damage before a read saw it, and a shard remembers eight completed requests. `LATE_RETRY`
and `DEPOSED_SHARD_LEADER` send no other writes. `no-departure-record-within-cell` survived 3,000 seeds. Moving *more*
points made it no easier to find, because following any other point reads the cell again; with one to three points it fails
1% of the `MOVING_POINTS` seeds.

## What failed

- Crashing nodes only between tasks never tore a WAL write, because a write and its fsync are one task. A crash before a
  random disk operation closes that gap.
- An old disk together with a power loss of all nodes lost a committed entry. Witnesses save positions within 0.6 s, so
  none had seen the rollback. That is the double fault that the guarantees exclude, and closing it would cost an fsync
  before each acknowledgment. The first reaction, to restore old disks only while all other nodes are up, also hid
  [a loss that could be prevented](restart-rule.md). It is gone now.
- A latency bound on all requests failed for writes that queued behind 50 others to the same ids. It was then limited to
  queries, which was more than needed: it now exempts only writes that overlap another to the same id.
- `SPLIT_BURST` first delayed every message to the slow node. It failed, was limited to Raft messages, and still
  failed until the system was fixed. It passes without that limit, which is gone.
- The comparison of replicas skipped one whose read failed. Requiring the first read to succeed was wrong too (seed 308,073 at
  5645174): 0.4 s after an isolation, a replica still fails reads after 100 ms. It may now retry within the recovery time.

## Known failures of other systems

Each report became a test of its kind. Names in capitals are scenarios.

| Report | Kind | Test |
|---|---|---|
| Qdrant 8103 | Gap between copy and log | `REQUESTS_AT_STEPS`, `FAULT_AT_STEP` |
| Milvus 52166 | Delete at handover | `REQUESTS_AT_STEPS` |
| Milvus 34781, TiKV 17602 | Racing controllers, overlapping changes | `OVERLAPPING_ORDERS`; the simulator's orders race with the planner's in most scenarios |
| Qdrant 6800 | Late completion of an aborted move | `LATE_MESSAGES` |
| Milvus 34247 | One id in two cells | `MOVING_POINTS` |
| Weaviate 4945 | Revival by a stale replica | `STALE_REPLICA` |
| TiKV 8034 | Old owner still reading | `CUT_OFF_REPLICA` |
| TiDB 43583 | Stale replica reads | `LAGGING_REPLICAS` |
| yente 1265, Vespa 22632 | Unnoticed or untruthful partial result | `CELL_OUTAGE`, and the read after recovery |
| mlpack 357 | Drift of tree invariants | `PlannerTest`, `RoutingTreeTest`; every run validates every node's tree |
| mlpack 4020 | Cell that cannot be split | `STEADY_STATE` with nearly identical vectors; `CellSizeTest.doesNotLoopOnIdenticalPoints` |
| Qdrant 9201 | NaN, infinite and huge values | `INVALID_VALUES`; the data with any finite magnitude; `HttpApiTest` |
| Milvus 20415, Qdrant 6841 | 64-bit ids | Every run uses 0, 2^53, 2^53+1 and the ends of both ranges; `HttpApiTest`; the Python tests |
| CockroachDB 108420, PD 5489 | Thrashing | `STEADY_STATE`; `QueryLoadTest` |
| CockroachDB 64060 | Snapshot storm | `SPLIT_BURST` |
| CockroachDB 76295 | Copy that never ends | `STALLED_COPY`; the planner's `abandonsCopiesThatNeverEnd` |
| Qdrant 7813 | Full disk | `FULL_DISK` |
| etcd 10254 | Empty disk | `LOST_DISK` |
| Qdrant 1735 | Torn write, damaged log | `POWER_CUTS`, `CORRUPTION`; `WriteAheadLogTest` |

The bugs that we found in Raft libraries are tests of the `raft` module:

| Bug | Test |
|---|---|
| Two of four voters commit | `twoOfFourVotersDoNotCommit` |
| A removed voter counts its own vote | `demotedVoterWithLongestLogRestoresProgressWithoutItsOwnVote` |
| Learners count towards the leader's quorum | `learnersDoNotPreventStepDown` |
| A new leader reads before its first commit | `newLeaderServesNothingBeforeItsFirstCommit` |
| A wiped follower is never refilled | `followerThatLostItsLogIsRefilled` |
| A leader with a full log stalls | `leaderIsElectedWithLogBeyondAllByteLimits` |
| A transfer fails during a membership change | `transferToMemberBeingRemovedIsIgnored` |
| A confirmation is reused for a later read | `earlierConfirmationDoesNotServeLaterRead` |

## Races of the design

| Race | Scenario | Inserted bug |
|---|---|---|
| A router with a stale tree | Pinned clients in every run; `DIRECTORY_OUTAGE` | `query-trusts-stale-tree` |
| A rebuild under a running query | `DRIFTING_CLUSTERS`, `FAULT_AT_STEP` | `no-restart-after-dropped-ball` |
| A write is acknowledged while a lease holder lags | `LAGGING_REPLICAS`, `CUT_OFF_REPLICA` | `acknowledge-before-lease-holders-apply` |
| A query sees neither copy of a moving point | `MOVING_POINTS` | The four about departures |
| A delayed retry overwrites a later write | `LATE_RETRY` | `no-retry-deduplication`, `accept-abandoned-sequence` |
| A deposed leader's insertion revives a point, also after a handoff | `DEPOSED_SHARD_LEADER` | `no-fence-for-late-insertions`, `watermarks-stay-with-donor` |
| A shard leader fails between insertion and removal | `RANDOM_FAULTS` | `open-intents-not-resumed` |
| A write to a lost cell is admitted | `CELL_OUTAGE` | `write-to-lost-cell-not-refused` |
| Writes during a copy; a crash between `Seal` and `Activate`; an abort that races with the seal | `REQUESTS_AT_STEPS`, `FAULT_AT_STEP`, `LATE_MESSAGES` | `handoff-omits-concurrent-writes`, `drop-points-before-activate`, `recipient-discards-without-asking` |
| A node votes from an empty or old disk | `LOST_DISK`, `SILENT_WITNESS`, `RollbackWitnessTest` | `vote-from-wiped-disk`, `vote-from-old-disk` and the three about copies |

## Three runs of 100,000 seeds

| Commit | First seed | Failures |
|---|---|---|
| 44e2e48 | 5000000 | 1 lost write after a restore (fixed in 8cbe93d); 2 endless repairs (69b3005); 1 stuck handoff (8b2780f); 3 `SPLIT_BURST` timeouts |
| 8cbe93d | 7000000 | 3 ID shards left without a replica, as in the endless repairs; 1 `SPLIT_BURST` timeout; 1 cell without a majority (7070524) |
| 69b3005 | 8000000 | 1 cell without a majority (8035958) |

The two cells without a majority were open then ([B15](known-bugs-of-0.5.0.md#b-crash-or-hang)). In 7070524, a cell was created while its third node was cut off. In 8035958, a slow link made
repair remove the third voter before it could add it again. A disk loss then left one replica. On three nodes, a split could wait for all
three replicas before it seals, and repair could add the new member before it removes the old one.
