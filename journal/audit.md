# Independent audit of the guarantees

The project's own checkers share their authors' assumptions. This audit used a separate recorder, fault injector and
checker by someone who had not written the system. They are not committed.

## Promises

| Source | Promise | Check |
|---|---|---|
| Guarantee 1 | Acknowledged writes survive crashes, power loss, and an empty or old disk | History |
| Guarantee 2 | Searches are exact, sorted, without duplicates, and reflect acknowledged writes; ties break by unsigned id | History |
| Guarantee 3 | The last acknowledged write wins in get, search and export; a later write of its client ends an unknown one | History, final state |
| Guarantee 4 | Errors or flagged partial results; `exact_within_distance` is right; refused writes never appear | History, probes |
| Guarantee 5 | No request fails while one node is impaired; healthy cells serve without the directory; recovery is unaided | History, probes |
| HTTP, Java | Ids that an error does not list are acknowledged; a retry with the same sequence is safe on any node | History |
| Operations | An export has each point once and reflects earlier writes; disk replacement; SIGTERM; data of 0.1.0 opens | History |
| HTTP, security, Python | Validation stores nothing, limits, repeated ids, extreme values, old sequences, batches, token roles, exact Python search | 32 requests without faults, at `9110e73` |

## Method

Eight writers, ten readers and an exporter use HTTP and the Java client against real processes with `--churn` and small
cells. The data has contended ids, points that move within a cluster, duplicates, outliers up to 1e30, and clusters that are
inserted and deleted. The binary protocol passes through loopback proxies that cut or delay each direction of a link.

- **History.** Each state of an id is possible from the start of its write until a later write is acknowledged. Every get,
  export and search is compared by brute force with the states that were possible while it ran.
- **Final state.** Gets and searches must agree with the last export, with no uncertainty left.
- **Probes.** Two voters of a cell, or three of the directory, are killed or isolated in an idle cluster. Every point is then
  searched. The unavailable points must number exactly those of the cells without a majority. Three eighths are also deleted
  and written again, which must succeed exactly if their cell and ID shard have a majority.
- **Power loss.** A preloaded library delays each sync and records the synced size. After SIGKILL each file is cut to that size.

Three inserted bugs show that the checker can fail. Two of them passed the general workload, so it gained a scenario for each.

| Inserted bug | General workload | Directed scenario |
|---|---|---|
| A handoff omits concurrent changes | 327 violations | |
| A query ignores departures | 0 | 77, with balls that contain the moving points |
| A write does not wait for lease holders | 0 | 21, with a search on the delayed node after each write |

## Last run, at `b704e0d`

Each scenario had 2 to 4 cores of a busy machine. Writes count ids. The final-state checks add 94,775 reads.

| Scenario | Acknowledged writes | Gets | Searches | Partial | Exports | Splits, merges, moves | Wrong answers |
|---|---|---|---|---|---|---|---|
| 5 nodes, leases, 20 faults of 20 kinds | 114,194 | 7,369 | 28,742 | 157 | 34 | 932 | 0 |
| The same without leases | 120,105 | 5,274 | 16,760 | 181 | 34 | 863 | 0 |
| 5 nodes, 6 power losses, 2 stalled disks | 39,803 | 2,336 | 9,376 | 33 | 14 | 219 | 0 |
| 7 nodes, no churn, 3 majority probes | 15,936 | 3,701 | 11,751 | 1,983 | 10 | 74 | 0 |
| Dimension 64, 56,330 ids: upgrade, kill, empty disk, kill of all | 79,117 | 1,260 | 5,172 | 4 | 6 | 123 | 0 |
| Moving points, delayed and cut links | 35,332 | 815 | 4,412 | 37 | 15 | 207 | 0 |
| 3 nodes, clusters that replace each other, 13 faults | 101,957 | 12,051 | 47,220 | 42 | 28 | 254 | 0 |
| 3 nodes, dimension 1,024, kill, isolation | 10,249 | 719 | 2,944 | 1 | 6 | 106 | 0 |
| 34 nodes, wide queries, pauses | 7,238 | 88 | 477 | 3 | 7 | 166 | 0 |
| Total | 523,931 | 33,613 | 126,854 | 2,441 | 154 | 2,944 | 0 |

The tree dropped at least 41 balls. The probes found 600, 1,551 and 383 unavailable points, exactly as expected. With the
directory down, all 342 writes to healthy groups succeeded. Every probe write to a cell without a majority was refused.

## Findings

| Finding | State |
|---|---|
| **An old disk with a silent witness loses committed entries.** On three nodes, A was cut off for 4 s, B restarted from a copy of that age, and C was paused for 12 s. A and B elected leaders. When C resumed, B rejoined as new, C stopped at every start with `cannot truncate`, and several groups had no majority. On five nodes, where other witnesses answer, the schedule was harmless. | A confirmed limit, stated in the guarantees, and not part of the last run. To close it, a restarted node would have to wait for every voter, so one dead node and one restart would stop a group. |
| An export failed while one node was isolated. Read in the code: `LeaderCall` took that node's `UNAVAILABLE` as final. | Fixed; `LeaderCallTest`. No export failed under a single fault afterwards. |
| A repeated `Activate` could let a cell drop a ball that a lease holder had not acquired yet. Found by reading, not reproduced. | Fixed |
| With two of seven nodes isolated from their peers but not from clients, 4 of 1,060 writes to healthy cells were refused. A run at `9110e73` had none in 1,093. | [Fixed](refused-writes.md): an isolated shard leader blamed the cell before it stepped down. |
| Two writes failed without a fault, on saturated cores: one behind an intent that was 3 s old (dimension 1,024), and one by timeout, 4 s after a pause had ended (34 nodes on 4 cores). | Both outcomes were reported correctly. A write now [waits](refused-writes.md) behind a slow intent. |
| A client that reaches two isolated nodes can get a partial result that lists healthy cells as missing. | Conservative, not wrong; seen only for queries whose own cell was unavailable |

## Not checked

Clock drift; full or corrupt disks; lost directory entries and reordered sectors in a power loss; session eviction; drain;
import; zones; binary HTTP bodies, TLS and Python under faults; resource limits; several machines; every speed figure. Paged
maps and sync cursors were only used by new clients, without a count of pages. Reads were not compared with each other, because
two reads may disagree on an unacknowledged write.
