# An oversized cell of one-hot vectors did not split

**Found** by a model tester of 0.5.0, in the planner. 20,001 points had no plan in 3 of 3 seeds at dimension 4, and in 1 of 3 at 64.

**Cause.** A split moves a share that is safely under half. Identical vectors stay together, so the cut could leave both parts above that share.

**Fix.** The planner then cuts the heavier part again. A cell of only two distinct vectors in equal numbers still stays whole.

**Test.** `PlannerTest.oversizedCellOfOneHotVectorsSplits`.

**Cost.** A second cut where the first gives no plan.
