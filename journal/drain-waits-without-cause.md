# `drain` waited without end or explanation

**Found** by a model tester, who drained a dead node while a cell had no majority.

**Cause.** The progress line did not consider unavailable groups. The command also counted the replicas of an empty node that started at
the same address, which is not draining.

**Fix.** The line includes the `GROUPS_UNAVAILABLE` problem with its remedy. A new node at the address ends the command with exit code 1,
because success would tell the operator to stop a node that takes replicas.

**Test.** `DrainObstacleIT`.

**Cost.** None.
