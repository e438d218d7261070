# The `recover` command of 0.5.0 resumes groups that its plan says it waits for (open)

**Found** by a model tester, against upgraded nodes that an absent one had evicted. Their new writes were later set aside.

**Cause.** Resuming is encoded as `Action.WAIT` with `isWaiting`, which the old command ignores, so it omits the warning.

**Not tried.** A component of `RecoverRequest` by which only the new command consents. The bug has no test.
