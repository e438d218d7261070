# Added nodes did not relieve a cell whose majority was full

**Found by** a model tester. With two of three disks full, the cell had not moved 100 s after two empty nodes joined.

**Cause.** The configuration entry followed commands that the full followers dropped.
[full-disks-refuse-deletes.md](full-disks-refuse-deletes.md) has the fix, its cost and the case that remains.

**Test.** `FullDiskTest.addedNodesRelieveAMajorityThatCannotFlush`.
