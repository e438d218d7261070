# `purge` does not end while cells keep splitting (open)

**Found** by a model tester in the code. On four real nodes with about three splits a second, the command had not ended after 90 s, although no
file had a deleted vector by then. Without the load it took 13 s.

**Cause.** Each new replica or handoff makes its node purge again, because the rows may come from a node that was not yet purged. The command
needs all nodes to be done at once.

**Rejected, untried.** A bounded number of rounds can report success while a removed vector still passes between nodes. A safe end needs
snapshots and transfers that name the last purge of their source, which changes both formats.

**Test.** `HandoffPurgeTest.purgeEndsWhileCellsKeepSplitting` was expected to fail. Since read leases were removed, its purge ends on each of five seeds, and it is an
ordinary test. The cause is unchanged.
