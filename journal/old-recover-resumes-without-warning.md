# The `recover` command of 0.5.0 resumed groups that its plan said it waited for

**Found** by a model tester, against upgraded nodes that an absent one had evicted. Their new writes were later set aside.

**Cause.** Resuming is encoded as `Action.WAIT` with `isWaiting`, which the old command ignores, so it omits the warning.

**Fix.** `RecoverRequest.resumesGroups`, which the old command lacks. Without it, such a plan fails before any change, whatever the flags.

**Test.** `LiveMajorityTest.commandOfAnEarlierReleaseResumesNoGroup`.

**Cost.** An added component. The old command cannot resume groups that nobody has evicted either.

The current command at first only warned. It now [needs `--accept-data-loss`](recover-resumes-evicted-nodes.md).
