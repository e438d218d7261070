# Repairs that could not commit delayed all others

Found by a model tester. With two hung disks of five, 28 of 43 cells with one voter there were unrepaired after 100 s.

**Cause.** The planner also ordered repairs of the cells with two stalled voters, which held the copy budget until their timeout of 60 s.

**Fix.** A group without a writable majority is repaired only while no other group waits for its repair.

**Rejected.** Never repairing such a group: a disk that is slow, or only cannot flush, counts as stalled but can commit the change that relieves it.

**Test.** `MembershipTest.repairsGroupsWithAStalledMajorityLast`.

**Cost.** None. A repair that falls due later can still wait for one timeout.
