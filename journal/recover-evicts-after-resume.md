# `recover` evicted nodes that returned while it resumed groups

**Found** by a model tester in the code, and shown in the simulator: two running voters of a cell were evicted.

**Cause.** The absences were checked before the waits for resumed and released groups, which can each take 20 s.

**Fix.** They are checked again just before the rebuild. The run fails if a node has answered.

**Test.** `LiveMajorityTest.recoveryEvictsNoNodeThatReturnsWhileItResumesGroups`.

**Cost.** A second command in that case.
