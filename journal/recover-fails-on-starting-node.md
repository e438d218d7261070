# `recover` failed if an absent node was just starting

**Found** by a model, with `LiveMajorityTest.recoveryEvictsNoNodeThatReturnsDuringItsLease` at 2 of 60 seeds. The run ended with "does not serve
requests now", and changed nothing.

**Cause.** The first survey gives each address 5 s. An address that was silent then gets one attempt in later checks, which also left a
returning node no time to start.

**Fix.** A survey waits 5 s for a member that answers as starting. A slower one still fails the run, because it must not be evicted. The probes
of `AbsenceMonitor` still make one attempt.

**Tests.** `ReturnDuringSurveyTest`. All 60 seeds now pass.

**Cost.** The error for a slow start comes up to 5 s later.
