# `purge` and `status` were silent about vectors that remained

**Found** by a tester (a model), by reading. "Every node is purged" was printed beside a diverged store and a tree center with the deleted vector. A purge that a halted replica blocked, or that kept damaged files, showed nowhere in `status`. A drained node kept all points in its log.

**Cause.** A purge counted as complete once it had done what it could.

**Options.** Deleting diverged or damaged files automatically could destroy the only copy of a write. A center cannot be changed, because routers rely on immutable predicates.

**Fix.**

| What remains | Now |
|---|---|
| A diverged store | The node's reply says so, and the command fails. |
| The center of a ball of radius 0 | The command searches for it, and fails if no point has that vector. |
| Damaged files, or a replica that cannot be purged | The purge is not recorded as complete. After 48 hours, `status` has `PURGE_OVERDUE`. |
| A drained node's log | `drain` purges the node for up to 30 s, without its damaged files, or says that its disk needs erasing. |

**Cost.** A drain takes a purge of an empty node longer. `purge` needs a search per ball of radius 0. A node with damaged files runs an extra purge after each start.

**Limits.** A cut's center of an earlier release can be a copy too. Nothing tells it from a mean once its points are deleted, so the command cannot report it. A node of 0.7.0 does not report its diverged store.

**Tests.** `test_erasure.py`, `HandoffPurgeTest.statusShowsAPurgeThatADamagedFileOrAHaltedCellKeepsIncomplete` and `PurgeIT`.
