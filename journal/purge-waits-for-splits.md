# `purge` does not end while cells keep splitting

**Found** by a model tester in the code. On four real nodes with about three splits a second, the command had not ended after 90 s, although no
file had a deleted vector by then. Without the load it took 13 s.

**Cause.** Each new replica or handoff makes its node purge again, because the rows may come from a node that was not yet purged. The command
needs all nodes to be done at once.

**Rejected, untried.** A bounded number of rounds can report success while a removed vector still passes between nodes. A safe end needs
snapshots and transfers that name the last purge of their source, which changes both formats.

**Fix.** While a command polls them, all nodes start no handoff in every second period of 20 s of the wall clock. Handoffs under way then end, and the nodes are done together.
The clock affects only when the purge ends. Deferring all handoffs for the whole purge was rejected, because one node's first pass can take hours. Moves are not deferred, since repairs are moves too.

**Test.** `HandoffPurgeTest.purgeEndsWhileCellsKeepSplitting` had passed by chance, and failed after unrelated changes. Of four seeds, two fail without the fix and none with it.

**Cost.** A split can start 20 s later during a purge.
