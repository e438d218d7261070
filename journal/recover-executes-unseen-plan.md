# `recover --yes` executed a plan that nobody had seen, and evicted running nodes

**Found** by a tester (a model); both were [known](recover-exceeded-its-plan.md) [limits](recover-during-partition.md). `--yes` made its own plan, and applied the flags to it.
It evicted paused and cut-off nodes, whose later writes were set aside.

**Cause.** Consent was not tied to a plan, and silence counted as death.

**Fix.** A dry run prints a digest of the actions, the absent nodes and the risks. `--yes` needs it, and the address of each evicted node. The coordinator
and the command also open a TCP connection to each such address. They refuse if it stays open for 1 s, unless a node of another cluster or an empty one answers there.
The wait tells a paused process from a proxy without a target.

**Rejected.** A new cluster id for the repaired side: every client would need it.

**What remains.** A node that neither process reaches, a suspended machine, and a paused process with a full listen queue look stopped.
A Java program that passes no `PlanApproval`, and the command of 0.7.0, still execute the plan of their own run; the coordinator's check applies to them too.

**Cost.** Scripts need two commands. A run takes up to 6 s longer if the addresses drop packets.

**Tests.** `RepairPlanTest.planThatDiffersFromTheDryRunIsRefused`, `.approvalMustNameEachEvictedNode` and `RecoverIT.evictsNoPausedNode`.
