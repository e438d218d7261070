# Evicted nodes that started first acknowledged writes

**Found** by the simulator (seed 1064385 at 6219308), and shown on real processes by a model tester of 0.5.0.

**Symptom.** Of three nodes, one was demoted, and the others died. `recover` on the first evicted them. All three restarted, the evicted
ones first. Those served old points, and acknowledged a write that was lost when the third started.

**Cause.** The two were all active voters of each group, which the restart rule accepts. Their eviction check ended with its timeouts.

**Fix.** If all voters of a quorum have restarted, the candidate first merges the map of each demoted voter (`DemotedVoterCheck`). So
after a restart of all its voters, a group hears from every voter's node, and no recovery that used one of their replicas goes unnoticed.
A successor at that address answers in its place, and `recover --trust-disks` ends the wait.

**Rejected.** Waiting for a majority of the nodes: the evicted ones are a majority. Waiting for all nodes: one dead node would stop every
cell after a power loss.

**Test.** `DemotedVoterTest`.

**Cost.** If a node is down and *both* others restart together, a group now waits even though that node was demoted. In 0.5.0 it served.
The two restarted nodes see the same with and without the recovery, so they cannot both serve in one run and refuse in the other. A rolling
restart is unaffected, and with four or more nodes the planner soon replaces a demoted voter. The scenario `ABSENT_VOTER` now releases
exactly the groups that wait for this reason.

**An intact disk does not lift the wait.** The recovery leaves no trace on the two machines, so their [proof](live-majority-waits.md) is the same in
both runs. Only a `recover` that refuses a demoted replica would tell the runs apart. But that replica is the last copy once both others are
destroyed, and its node cannot tell that from two stopped processes. So either this wait stays, or evicted nodes acknowledge lost writes.

**Limit.** Evicted nodes that kept running, or that reach no node outside their groups, are the case of
[a recovery during a partition](recover-during-partition.md).
