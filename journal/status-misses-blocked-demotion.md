# `status` missed a group whose demotion could not commit

**Found by** a tester (a model). A second disk stalled just after the leader had appended a demotion. Writes waited, and `status` said only `DEGRADED`.

**Cause.** The status counts the voters of the placement, which shows only a committed membership. The group already needed both remaining voters.

**Fix.** A leader reports such groups in `NodeHealth.blockedGroupIds`. They are unavailable, and the message names the stalled disk.
Publishing the uncommitted membership was rejected, because a new leader can undo it.

**Test.** `StalledDiskTest.statusReportsAGroupWhoseDemotionCannotCommit`.

**Cost.** One more component in each node's report. The writes still wait for the disk.
