# Verifying large files can outlast the membership lease (open)

Suspected by a model tester, and confirmed in simulation. If one voter is absent and all other nodes restart at once, but need over 20 s to
verify their segments, the groups wait for the absent one as after a long stop.

**Cause.** `MembershipLease.start` runs after the verification. It cannot just run earlier: until then the node answers no probe of a recovery,
which may therefore evict it. A fix must answer those probes during the verification. None was attempted.

**Test.** `LiveMajorityTest.servesAfterAllStopAndTwoVerifyTheirFilesSlowly` passes with 10 s, and is expected to fail with 30 s.
