# A rebuild spread an outage to searches of healthy cells

**Found** by a tester (a model). Two of five real nodes died during a rebuild. 45 s later, 4 to 10% of the searches that had succeeded during the outage failed, and named a lost cell.

**Cause.** A drain forwards leaves, whose empty space then belongs to the owners of the new leaves. It does not ask them. The planner went on ordering drains, and repeated those whose recipient was lost.

**Fix.** The planner orders no drain in a collection while one of its cells has no leader or no live majority. Skipping only the drains that touch a lost cell's new leaves would need each drain's plan,
and the rebuild cannot end without that cell anyway. Splits, merges and the removal of balls give space away only by handoffs, whose recipient must answer.

**Limit.** Drains that are ordered before the directory has noticed the failure still run.

**Cost.** A rebuild makes no progress during such an outage.

**Test.** `RebuildPolicyTest.noCellIsDrainedWhileAnotherLacksItsMajority`.
