# Independent audit of the guarantees

The project's own checkers share their authors' assumptions. This audit used a separate recorder, fault injector and
checker by people who had not written the system. They are not committed.

## Promises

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

## Method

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

## Last run, at `3319e29`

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

## Findings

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

## Not checked

Clock drift; full disks; damaged WAL files; lost directory entries and reordered sectors in a power loss; a restore at the exact end of a
WAL file; session eviction; import; zones; TLS under faults; resource limits; several machines; every speed figure. Borrowed overlaps
occurred only about five times per run. Reads were not compared with each other, because two reads may disagree on an unacknowledged write.
