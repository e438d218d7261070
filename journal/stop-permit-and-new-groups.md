# Two nodes with stop permits became the majority of new cells

**Found** by a tester (a model) on five real nodes. Two nodes without a common cell got permits, upserts split a cell onto both, and their stops made several cells unavailable.

**Cause.** A permit was checked against the groups that the node had at that moment, and only other gates knew of it.

| Option | Assessment |
|---|---|
| Commit the permit in the directory | A permit would need the directory, and orders in flight would still arrive. |
| Only tell the planner | A report is up to 0.8 s late, and a new planner has none. |
| **The node refuses, and its report is a hint** | Chosen. The permit and the refusal are decided on one thread. |

**Fix.** A node with a permit refuses `PrepareGroup`, and creates no replica as a learner. In the other order, the gate counts the groups that the node has prepared in the last 60 s, and refuses
a node that is a learner. The report's `isStopping` keeps the planner and new collections from choosing nodes that would refuse. `recover` is exempt.

**Cost.** In a cluster of three, an unused permit delays splits by 60 s, and a new collection starts on two voters, as when a node is down.

**Tests.** `StopGateTest.splitsAndNewCollectionsAvoidNodesWithPermits`, `.nodeWithAPermitRefusesASplitAndAMove` and `.preparedGroupCountsBeforeItExists`.
