# Independent audit of the guarantees

The project's own checkers share their authors' assumptions. This audit used a separate recorder, fault injector and
checker, written by models that had not written the system. They are not committed.

## Release 0.5.0

### Method

The promises, recorder and checker are those of [0.4.0](#release-040), with these additions:

- Each cluster mixes nodes with one core and nodes with two to four query loops.
- After each acknowledgment, two writers search for the old and the new vector from two other Java clients, and for the new one over HTTP.
- A disk is filled, with or without a power loss. A WAL file gets four random bytes, or its synced tail is zeroed.
- A rolling upgrade from 0.4.0 runs under load. One node goes back once, and two faults occur while the releases are mixed.

| Input | Rejected |
|---|---|
| Doctored reads of all runs | 292,354 of 292,354; none of 68,003 unchanged |
| A build whose query loops see writes only after a sweep, without faults | 29 of 3,870 searches |

### Last run, at `5364bc7`

Two clusters at a time shared 8 cores of a busy machine. Writes count ids.

| Scenario | Faults | Acknowledged writes | Gets | Searches | Splits, merges | Rejected reads |
|---|---|---|---|---|---|---|
| 5 nodes, dimension 16, 21 kinds of fault, hotspots | 23 | 332,835 | 25,774 | 313,310 | 96, 61 | 0 |
| 4 nodes, dimension 64: rolling upgrade from 0.4.0, then disk faults | 11 | 140,287 | 9,681 | 107,437 | 20, 20 | 0 |
| 4 nodes with `--churn`: full, old and empty disks, damaged WAL files, power loss | 14 | 183,411 | 13,062 | 161,822 | 37, 37 | 0 |
| 7 nodes: `recover`, with paused voters and power losses during it | 4 | 108,864 | 12,320 | 79,944 | 35, 21 | 0 |
| 7 nodes: `recover` of ID shards | 3 | 58,532 | 3,637 | 99,812 | 8, 2 | 0 |
| 3 nodes with `--no-leases` | 6 | 108,891 | 5,141 | 44,549 | 14, 2 | 0 |
| Total | 61 | 932,820 | 69,615 | 806,874 | 210, 143 | 0 |

With one node impaired, no request of the Java client failed. HTTP requests to the impaired node did. No node exited by itself.

Five earlier runs, from `302e732` to `843b01c`, had 89 faults, 1,207,325 acknowledged writes and 796,856 searches, and no rejected read. They add a Java
client of 0.4.0, and dimension 256 with scans that share passes. One ended unavailable, as the guarantees state: a cell and an ID shard had both
lost their majority, `recover` refused to act, and the restarted voters then waited for an emptied one.

At `bfba604`, the fuzzers compared 736,917 routes and paths in 129 trees, and 21,276 scans of 823 stores, with reference implementations, and found no
difference. At `843b01c`, on nodes with query loops, the 17 checks without faults passed, `purge` included. With voters of a cell or of the directory killed,
each of 2,000 searches and 2,000 writes succeeded or named a group without a majority, and every answer was exact.

### Findings

A review found no wrong answer, lost write or data race in the query loops, `GroupFounder`, the retirement of unused cells, the padded WAL, the byte codes,
the paired kernel, `LeafCoverage`, the neighbor lists, the changes to elections and leases, snapshot forwarding, the tail copy or `PendingWrite`.

No test of durability or exactness has become weaker. These tests of speed and balance have; the first four rows come from running the tests of 0.4.0 on the new code.

| Test | Change | The test of 0.4.0 |
|---|---|---|
| `OverloadTest`, latency | The simulated nodes now see the length of their turns, as real ones do, which lowers the p99. The far bound is 150 ms again. | **Fails** without that: 102 and 103 ms for near queries, against 100 |
| `OverloadTest`, flood | 18,000 far queries/s with at most 15,000 answered, instead of 12,000 and 10,000 | Fails on one of two seeds, because more are answered |
| `QueryRoutingTest` | Under load a client must connect to all three replicas, but no longer query each | Fails: one gets no query |
| `MaintenancePolicyTest` | A searched buffer stays below 250 rows instead of 200 | Fails, at 200 |
| `OverloadTest`, new case | It compares the goodput only with that of lighter loads, and its parameters were chosen during tuning | |
| `HandoffWarmUpTest` | A donor skips the warm-up at 3 times the maximum size instead of 2, after the limit rose from 1.75 to 2.5 | |
| `WritePacerTest` | Rewritten for one period. It no longer checks that large requests are not delayed; that rule moved to `WriteAdmission` | |
| `AdmissionTest` | Rewritten for proportional pauses; last credits are 400 instead of 200 us apart | |
| `CellSizeTest` | The simulated cell now retires itself, so only `NewGroupTest` checks the retirement. The restored bulk-write bound fails on 10 of 30 other seeds ([scale-out](scale-out.md)) | |
| `QueryLoadTest` | Stricter than in 0.4.0, but weaker than in 0.3.0: Zipf load at 90% instead of 95%, and a ramp bound of 0.7 instead of 1.3 times the mean | |

The two open findings of 0.4.0 are closed: the hotspot test of 0.3.0 is back with its workload and bounds, and so is the bound of 150 ms. The 32-server hotspot test
has a warm-up of 12 s instead of 4, but passes with 4 too. `RecoveryTest` and `PauseTest` are as strict as before, or stricter.

### Not checked

Hidden pauses and clock drift; `--accept-data-loss`; a rebuilt directory; changed addresses; TLS; the Python client; cells of production size;
queries over more than 2,048 cells; several machines; every speed figure. No history was recorded on a processor with a weaker memory order than x86.

## Release 0.4.0

### Promises

| Source | Promise | Check |
|---|---|---|
| Guarantee 1 | Acknowledged writes survive kills, power loss, and one empty, corrupt, copied or snapshot-restored disk; an old and an empty disk stop the group | History |
| Guarantee 2 | Searches are exact, also within `max_distance` and while points move or cells split, merge and gain read replicas | History, fuzzers |
| Guarantee 3 | The last acknowledged write wins in gets, searches and exports; a retry with the same sequence is safe | History |
| Guarantee 4 | Errors or flagged partial results; `exact_within_distance` is right; refused writes never appear | History, probes |
| Guarantee 5 | Healthy groups serve, also without the directory; the table of restarts holds | Failed requests, `/readyz`, probes |
| Operations | `recover` rebuilds cells and ID shards without loss; evicted nodes do no harm; drain; rolling restart; data of 0.3.0 opens | History |
| Operations, HTTP, CLI | `purge` leaves no deleted vector in any file; import and export are bit for bit; validation; `Coppice-Cluster-Id` | 17 checks without faults |

### Method

Ten writers, 18 readers, an exporter and an intermittent hotspot use the Java client and HTTP against real nodes with cells of 700 to 12,000
points. 64 points jump between the cells of a thin shell, and a third of the searches must find all of them. Other ids are contended,
duplicated, tied on a lattice, outliers up to 1e29, or inserted and deleted in bulk. Proxies cut or delay each direction of a link. Each node has
its own ext4 image: a snapshot is a copy of the frozen image, and a power loss is a file system shutdown without a journal flush.

The checker compares every get, export and search by brute force with the states that were possible while it ran. It can fail:

| Input | Rejected |
|---|---|
| Doctored reads of the earlier runs: omitted, duplicated, stale or lost points, false partial results | 341,781 of 341,781; none of 81,649 unchanged |
| A build that ignores departures, under link delays | 8 of 77,685 searches |
| A snapshot restore in a cluster with `--trust-disks`, which the guarantees exclude | 1,654 reads |

### Last run, at `e2673ff`

The clusters shared 14 cores of a busy machine. Writes count ids.

| Scenario | Faults | Acknowledged writes | Gets | Searches | Splits, merges | Rejected reads |
|---|---|---|---|---|---|---|
| 5 nodes, dimension 16, 22 kinds of fault, up to 59 read replicas | 23 | 319,975 | 25,242 | 310,023 | 74, 47 | 0 |
| 3 nodes, dimension 64: 0.3.0 killed under load and upgraded, then disk faults | 7 | 104,455 | 6,504 | 46,875 | 35, 22 | 0 |
| 7 nodes: `recover` of cells and ID shards, with paused voters and power losses during it | 9 | 87,468 | 16,902 | 179,846 | 20, 13 | 0 |
| 3 nodes: an old and an empty disk beside a lagging voter; requests then fail | 1 | 20,838 | 89 | 477 | | 0 |
| Total | 40 | 532,736 | 48,737 | 537,221 | 129, 82 | 0 |

With one node impaired, no request of the Java client failed. HTTP requests, which go to a random node, the impaired one included, did. On 9 idle nodes, two voters of a cell and then three of the
directory were killed. Of 2,000 searches and 2,000 writes, each succeeded or named a group without a majority, and every answer was exact.

Nine earlier runs, from `d80c307` to `fffa321`, had 147 faults, 1,863,085 acknowledged writes and 1,839,080 searches, and no rejected read. They add
`--no-leases` and dimension 256. At `d80c307`, fuzzers compared 459,358 routes and trimmed paths in 82 planned trees, and 12,695 scans of
487 stores, with reference implementations, and found no difference.

### Findings

| Finding | State |
|---|---|
| **After `recover`, a rebuilt ID shard was reported as unavailable although it served**, and the planner knew no leader of it. Its terms began again at 2, below the highest that the planner had seen. | Fixed in `be5d6b6`. The recovery scenarios now check the reported health: 3 of 80 seeds failed before, and 0 of 330 after. |
| **The hotspot test of 0.3.0 fails.** Its replacement has 32 servers instead of 128, and a quarter of the demand. At `63d1740` one of three seeds fell to 30 of 12,000 answers/s: replicas without data forwarded scans to each other, and the planner added more. | **Open.** The collapse is gone, but at `e2673ff` three seeds still fail 566 to 4,504 queries in second 15; the test allowed none from second 13. See [the balancer](balancer.md). |
| `OverloadTest` raised its p99 bound for far queries from 150 to 200 ms after measuring 155 ms. | **Open.** It failed with 150 when last tried, before `be5d6b6`. |
| The simulated operator and `chaos` could trust disks without a second node's restart; `chaos` did not exclude single faults. | Both now need an injected loss and a restart. It had hidden nothing: 3,300 seeds and a `chaos` run of 300 s pass. Without any operator, exactly the 70 of 300 `RESTORED_DISKS` seeds that used it fail. |
| The guarantees said that a group waits for an emptied node, but not that only `recover` ends that wait. | Stated |
| At dimension 256, a hotspot on a cold cluster during `purge` failed 2,444 searches as `OVERLOADED`. | Allowed by the guarantees |

The audit missed the lost write that `58bb585` fixes; no earlier run combined an old and an empty disk.

The other changed fault tests are as strict as the restart rule allows: `RestartRuleTest`, `DiskFaultIT`, `FaultScheduleTest`, the Raft tests and the
simulator's scripts. `QueryExecutionTest` no longer bounds the scans of a wide query, and `QueryRoutingTest` expects waiting instead of failing;
both follow [the new design](admission.md).

### Not checked

Hidden pauses and clock drift; full disks; damaged WAL files; `--accept-data-loss`; a rebuilt directory; changed addresses; TLS; the Python
client; cells of production size; several machines; every speed figure. Two reads were not compared with each other.

## Release 0.3.0

### Promises

| Source | Promise | Check |
|---|---|---|
| Guarantee 1 | Acknowledged writes survive crashes, power loss, and an empty, old or damaged disk | History |
| Guarantee 2 | Searches are exact, sorted, without duplicates, and reflect acknowledged writes; ties break by unsigned id | History |
| Guarantee 3 | The last acknowledged write wins in get, search and export; a later write of its client ends an unknown one | History, final state |
| Guarantee 4 | Errors or flagged partial results; `exact_within_distance` is right; refused writes never appear | History, probes |
| Guarantee 5 | No request fails while one node is impaired or cut off from the clients; healthy cells serve without the directory; recovery is unaided | History, probes |
| HTTP, Java, Python | Ids that an error does not list are acknowledged; a retry with the same sequence is safe on any node; binary batches are exact | History |
| Operations | An export has each point once and reflects earlier writes; disk replacement; drain; SIGTERM; data of 0.2.0 opens | History |
| Operations | A copied directory waits for every witness, a renamed one does not, and `accept-copy` ends the wait | `/readyz` |
| HTTP, security, Python | Validation stores nothing, limits, repeated ids, extreme values, old sequences, batches, token roles | 33 checks without faults, at `4d62069` |

### Method

Eight writers, ten readers, an exporter and a Python client run against real processes with small cells, mostly with `--churn`.
The data has contended ids, moving points, duplicates, outliers up to 1e30, and clusters that are inserted and deleted. The
binary protocol passes through loopback proxies that cut or delay each direction of a link.

- **History.** Each state of an id is possible from the start of its write until a later write is acknowledged. Every get,
  export and search is compared by brute force with the states that were possible while it ran.
- **Final state.** Gets and searches must agree with the last export, with no uncertainty left.
- **Probes.** Two voters of a cell, or three of the directory, are killed or isolated in an idle cluster. Every point is then
  searched, which must fail exactly if its cell has no majority. Three eighths are also deleted and written again, which must
  succeed exactly if their cell and ID shard have a majority.
- **Power loss.** A preloaded library delays each sync and records the synced size. After SIGKILL each file is cut to that size.

The checker rejected all 24,624 doctored records of a clean history (lost, overwritten and refused writes; omitted, duplicated and
deleted points; false partial results), and none of 500 unchanged ones. At `b704e0d` it also caught three inserted bugs, two of them
only after it had gained a directed scenario.

### Last run, at `3319e29`

Each scenario had 2 or 3 cores of a busy machine. Writes count ids. A failed request counts if at most one node was impaired.

| Scenario | Faults | Acknowledged writes | Gets | Searches | Handoffs | Failed requests | Rejected reads |
|---|---|---|---|---|---|---|---|
| 5 nodes, 22 kinds of fault | 22 | 172,348 | 12,651 | 58,425 | 418 | 0 | 0 |
| 5 nodes without leases: power loss, stalled disk, drain, overload, rollback | 16 | 102,791 | 4,733 | 19,945 | 229 | 0 | 0 |
| 3 nodes: old disks with a lagging and a paused voter | 9 | 107,468 | 8,709 | 40,656 | 211 | 0 | 0 |
| 7 nodes without churn, 5 majority probes | 5 | 22,386 | 6,547 | 21,421 | 32 | 0 | 0 |
| 9 nodes, a probe without the directory | 1 | 9,446 | 1,727 | 5,147 | 35 | 0 | 0 |
| 3 nodes, clusters that replace each other, faults during rebuilds | 8 | 139,368 | 3,511 | 13,919 | 367 | 0 | 0 |
| Moving points, delayed and cut links | 7 | 49,980 | 1,599 | 9,491 | 115 | 0 | 0 |
| Zeroed, random and bit-flipped blocks in segments | 3 | 121,960 | 4,641 | 19,322 | 42 | 0 | 0 |
| Exchanged blocks, under writes | 4 | 127,495 | 4,966 | 19,832 | 31 | 6,372 | 1 |
| Exchanged blocks, searches only | 3 | 88,956 | 2,844 | 18,166 | 23 | 0 | 0 |
| Upgrade from `b704e0d`, 52,330 ids, empty disk, all directories moved | 4 | 67,820 | 910 | 4,247 | 77 | 0 | 0 |
| 3 nodes, dimension 1,024 | 3 | 5,868 | 716 | 3,159 | 37 | 3 | 0 |
| 34 nodes on 3 cores, pauses | 3 | 5,814 | 172 | 745 | 148 | 46 | 0 |
| Total | 88 | 1,021,700 | 53,726 | 234,475 | 1,765 | 6,421 | 1 |
| Volume snapshot with a lagging and a paused voter (a stated limit) | 1 | 9,912 | 489 | 2,440 | 3 | Groups halt | 2,262 |

The run with exchanged blocks lost a cell for good (see the findings). Its final searches in that cell failed, with a timeout that was shortened to 30 ms
so that the run could end. Its one rejected read is from the final-state check, which assumes that no write is open. That id had an
unknown write that began when the cell was lost: the export had its vector, and a search another state, apparently the last acknowledged one. The
guarantees allow that. The history check of the run rejected nothing.

In all six probes exactly the points of the cells without a majority were unavailable, and every write to healthy groups succeeded.
Cells collected over 150 subtrees for rebuilds.

The same scenarios ran at `c1e89b4` (without the directory probe and the read-only exchange) and at `4d62069`: 231,019 and 271,048 searches, 38 and 83
failed requests, and no wrong answer apart from the snapshot's 2,982 and 660. Fifteen earlier runs, with 210,539 searches, gave the first findings below.

### Findings

| Finding | State |
|---|---|
| **An old disk with a silent witness loses committed entries** (`b704e0d`). | Fixed for copies: `cp -a`, a second restart, and a restore of changed files only. **Open for a volume snapshot**, which the guarantees state: reads return overwritten data, then groups halt. In one run a node then exited at each start. |
| **A return to the original directory after a move lost acknowledged writes** (`073413b`). The lagging voter had confirmed the move, but had not saved a position. | Fixed in `e8952d2` |
| **Two searches missed a point after blocks of an open segment were exchanged** (`073413b`). The scan's checksum was a plain sum. | Fixed in `863088e` |
| **Repair waits behind splits** (`3319e29`). A voter dropped its corrupt replica, two size splits of the cell ran first, and the repair was ordered after 28 s. Damage to a second voter after 24 s left one intact replica and stopped the cell for good. | **Open.** It is a repeated loss, which the guarantees exclude, but the status showed three voters throughout. |
| A replica that was dropped as corrupt counted as a voter for 15 s. Damage to a second of four nodes in that time stopped the ID shards for good. | Repair starts sooner since `958a18d`; the guarantees state the interval. Under writes, damage usually stops the node until it is restarted. |
| With two of seven nodes isolated from their peers, 4 of 1,060 writes to healthy cells were refused (`b704e0d`). | Fixed in `2e909f5`; none in any later probe |
| In such probes, 6 searches in healthy cells failed or were partial; the three with details came from a new client (`073413b`). | Not seen since `2a2b3c5`. A partial result for a lost cell can still list healthy cells. |
| The planner ordered the repair of a retired cell five times a second, for up to 70 s. | Changed in `69b3005`; not seen in the last run |
| `/metrics` failed as an internal error while a node rejoined. | Fixed |
| **Requests fail on saturated cores although at most one node is impaired.** 34 nodes on 3 cores also refuse writes to healthy cells without any fault; on 12 cores, at `4d62069`, nothing failed. Dimension 1,024 on 2 cores had 3, 0 and 3 failures in three runs. In an overload, up to 1% of the searches end as `UNAVAILABLE`. | Open, and stated in the guarantees. Every outcome was reported correctly. |

### Not checked

Clock drift; full disks; damaged WAL files; lost directory entries and reordered sectors in a power loss; a restore at the exact end of a
WAL file; session eviction; import; zones; TLS under faults; resource limits; several machines; every speed figure. Borrowed overlaps
occurred only about five times per run. Reads were not compared with each other, because two reads may disagree on an unacknowledged write.
