# `recover` evicted a moved node whose lease was still valid

**Found** by a model tester. During the wait for [their leases](evicted-nodes-acknowledge-lost-writes.md), two nodes ran at new addresses and stopped again.
They were evicted 12 s later, restarted, and acknowledged a write that was lost.

**Cause.** Only the first survey's address was probed.

**Fix.** A changed address starts the absence again. A run of which no present node hears is still like [a partition](recover-during-partition.md).

**Test.** `LiveMajorityTest.recoveryWaitsForTheLeaseOfARunAtAnotherAddress`.

**Cost.** A second wait in that case.
