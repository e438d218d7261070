# `recover` made an available cell drop its frozen points

**Found** by a model tester of 0.5.0.
The recipient of a frozen split was lost together with an ID shard. `recover --accept-data-loss` lost points that the donor was still serving.

**Cause.** A donor takes a retired recipient for one that has activated the leaves, and drops its copy. A recipient likewise drops the
staged points of a retired donor. The rebuild read neither.

**Fix.** Before a lost cell is retired, each node copies its replicas that have a handoff with it (`RetainedReplicas`). The
[merge](stale-shard-overrides-current-cell.md) reads the copies as survivors. Letting the donor keep the leaves was rejected: it would need a log
command that undoes `Freeze`, and would not cover the recipient.

**Test.** `RepairSourceTest.frozenPointsOfAnAvailableDonorAreKept`. No test covers the staged points of a recipient.

**Cost.** A copy shares the segment files of its original, and keeps them until the recovery has finished. It needs feature level 3.
