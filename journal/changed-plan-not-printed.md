# `recover` resumed groups after it had printed a rebuild

**Found** by a model tester in the code. If a voter returned during the wait for its lease, the warning about resuming never appeared.

**Cause.** The command printed only the first plan of a run.

**Fix.** It prints each plan that differs from the previous one.

**Tests.** `RecoverCommandTest`. `LiveMajorityTest.planChangesFromRebuildToResumeIfAVoterReturns` shows the trigger.

**Cost.** None.
