# `/readyz` was 200 while the groups still lacked the node

**Found** by a model tester of 0.5.0. One of three nodes started for a moment on an empty directory, and then on its own. It was ready
at once, and stopping the next node made up to 42 of 65 groups unavailable.

**Cause.** The planner had removed the replaced node without a substitute. No placement named it, so it had nothing to recover.

**Fix.** A starting node is not ready while any group has fewer than three voters without it (`RecoveryMonitor.checkMap`). The check of
the map also lasts until the replicas have recovered, because one may learn only then that it was removed. It does not apply again
later: one short group would take every other node out of a load balancer.

**Test.** `ReturnedDiskTest.nodeIsNotRecoveredWhileAGroupLacksItsThirdVoter`.

**Cost.** A node that joins a cluster of one or two nodes is ready only after the copies. It serves meanwhile.
