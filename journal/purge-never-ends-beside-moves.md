# `purge` did not end while replicas kept moving

**Found** by a tester (a model), by reading, and shown in the simulator: with a move ordered every 250 ms, the nodes were not done together in 40 s.

**Cause.** Each new replica or handoff makes its node purge again. [The earlier fix](purge-waits-for-splits.md) deferred only handoffs, and only in every second period of 20 s, which a longer handoff outlasts.

**Options**, by reasoning. Sending only purged snapshots would make a repair wait for a purge, and a group without a majority cannot purge. Longer periods defer splits during a first pass that can take hours.

**Fix.** The periods are gone. Each node reports whether it has work of its own: a replica that it had at the beginning, or a file that an export holds. Once none has, the command has the leaders start no handoff and add no replica. What is under way ends, is purged, and nothing follows.
The command allows transfers while the status shows a node that is down, or a group that needs a repair. The deferral ends 3 s after the last request.

**Cost.** Splits and moves wait for the last phase of a purge. A command of 0.7.0 cannot allow transfers, so each node defers them from the end of its own work. The periodic purge defers nothing, as before.

**Tests.** `MovingReplicaPurgeTest`, of which `purgeEndsWhileReplicasKeepMoving` was an expected failure. `HandoffPurgeTest.purgeEndsWhileCellsKeepSplitting` is unchanged. No test has a handoff of over 20 s.
