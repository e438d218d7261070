# 0.6.0 is the oldest release that works with this one

**Problem.** Ten constants gated behaviors for nodes of 0.4.0 and 0.5.0, and none was ever retired. Some of those paths could not be made safe: a removed node of
0.5.0 could still apply a late write. Several known issues existed only beside such nodes.

**Decision.** Nodes and Java clients before 0.6.0 are refused, so that every node can assume level 3. Stored data of every release still opens.

| How to recognize an old peer | Assessment |
|---|---|
| Raise the handshake's version | 0.6.0 accepts only its own version, so the rolling upgrade would end too. |
| The level in the node's record | Clients have no record, and after a full stop the records are stale. |
| The `load` of a request, which is 0 only before 0.6.0 (chosen) | It covers nodes and clients, and needs no state. The old peer prints the error that it gets. |

**A mistaken rolling upgrade from 0.5.0** would leave the first new node refusing all others, while it changed its disk in ways that 0.5.0 cannot read. So a node
whose map has not enabled level 3 first probes the members, and exits if an old one answers. Exiting on any later message of an old node was rejected: one
forgotten node could then stop the upgraded cluster. On real processes, the node that had exited started again with 0.5.0, and the cluster was healthy.

**Level 4 needed its own acknowledgment.** The plan was to reuse the steps of level 3: commit, let every node store it, enable. Reading 0.6.0 showed two gaps.
0.5.0 could not open a log with a committed level, but 0.6.0 can:

- A node that had just gone back to 0.6.0 would store level 4 and report it, and a directory leader of 0.6.0 would enable it. The report now has a new component, which
  0.6.0 neither sends nor reads (`LateDowngradeTest.levelIsNotEnabledByTheReportOfADowngradedNode`).
- 0.6.0 decides by the stored records alone whether it may start. A node therefore reports the level only once its records show it too.

A record in the log that 0.6.0 cannot decode would be stricter, but that release then ends with a stack trace and is restarted by its supervisor, instead of saying "upgrade
this node". The remaining gap needs two mistakes: one node goes back after the commit, and a second one stores that node's record, stops before the directory has superseded it, and goes
back after the level is enabled. The second node then runs until it hears from the directory.

**What stays.**

| Code | Reason |
|---|---|
| `StatusReplies` | Clients of 0.6.0 decode the status strictly, and 0.7.0 adds `SPLIT_HISTORY`. It no longer creates problems itself, so the metrics now have `DIVERGED_DATA` too. |
| The components `acceptsSummary`, `acceptsAction` and `resumesGroups` | 0.6.0 reads them. This release only sends them. |
| `RaftCounters` | The server never reads them, but the tests of `raft` prove by them that a scenario has reached its rare branch. |
| The readers of old logs, segments and handoffs | Stored data. `StoredDataIT` also upgrades three nodes of 0.3.0 and of 0.5.0 by a full stop. |
