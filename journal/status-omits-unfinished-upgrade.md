# `status` did not show which node an upgrade waited for

**Found** by a model tester in the code. With one node left on 0.5.0, no node issues write tokens, but the cluster was only reported as healthy.

**Cause.** The status has no feature levels.

**Fix.** The command names those nodes from its client's map. The health, the exit code and the JSON form are unchanged.

**Test.** `LateDowngradeTest.levelIsEnabledOnceEveryRemainingNodeHasStoredIt` checks the list.

**Cost.** The method `CoppiceClient.findUpgradeBlockers`.
