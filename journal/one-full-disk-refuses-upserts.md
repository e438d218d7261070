# One full disk made a cell refuse upserts

**Found** by a model, with 2 of 12,000 simulation seeds on b01eabe3: 11003954 and 11010529. The fix for [a full majority](full-disks-refuse-deletes.md) caused it.

**Cause.** A leader with a full disk stepped down before it replied to a committed cell write. A follower counts no voter as responsive, so the
reply said that the cell had no majority with free space.

**Fix.** Only a leader reports a restriction.

**Test.** `FullDiskTest.noReplicaReportsOneFullDiskAsAFullMajority`.

**Cost.** None.
