# A pause of the coordinator counted as the absence of other nodes

**Found** by a model tester in the code, and shown in the simulator. Two nodes ran during the pause, and were evicted 13 s after their
stop, while [their leases](evicted-nodes-acknowledge-lost-writes.md) were valid.

**Cause.** `AbsenceMonitor` measured the time since the first probe, whether or not the probes had gone on.

**Fix.** If two consecutive probes span more than the 3 s that a node needs to renew its lease, the absence starts again.

**Test.** `LiveMajorityTest.recoveryWaitsForTheLeaseOfARunDuringTheCoordinatorsPause`.

**Cost.** A pause of about 2 s repeats the wait of 30 s. The run fails without a change after three waits.
