# `recover` did not evict nodes that no survivor knew

**Found** by a model tester of 0.5.0.
Nodes that had joined while the only survivor was down returned with their obsolete cells, and `status` stayed at 4.

**Cause.** Only the nodes in the present nodes' maps were evicted.

**Fix.** The `Recovery` fact lists the nodes that took part. A member that learns of a later recovery
without it sets its data aside.

**Failed attempt.** Evicting every node that the list lacks also evicted nodes that had joined during an interrupted run, when no
directory recorded them (`LOST_NODES`). So a node is exempt [until it is admitted](diverged-writes-not-kept-after-growth.md) outside a recovery.

**Test.** `RepairSourceTest.nodeThatNoSurvivorKnewIsEvictedButALaterOneIsNot`.

**Cost.** A new component of the fact, used from feature level 3.
