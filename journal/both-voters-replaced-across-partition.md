# Two running voters each took the other for erased

**Found** by the Spin model of the [restart rule](restart-rule.md), and shown on real processes by a model tester of 0.5.0.

**Symptom.** A cluster of two nodes was partitioned, and each side started an empty node under the other's name. Both sides
acknowledged writes.

**Cause.** Another node at a voter's address counted as proof that the voter was erased, which lets half of an even group go on.

**Fix.** `ErasureRule` needs one of three further facts.

| Fact | Why only one half can go on |
|---|---|
| The successor listens on the voter's socket: the same boot of the machine, network namespace, IP address and port | The voter's process has ended. If it restarts, it is recovering, and a recovering half counts no erased voter. |
| Of two voters, the erased one has the higher address | Both have recovered through a common commit, so each has the other's current address. |
| The remaining one of two has restarted, and not heard from the other since | It is recovering, and leads only once an operator trusts its disk. |

**Rejected.** Never counting the lowest member id as erased. With four voters, each half could still count a member of the other. With
two, it would stop half of the groups even where a disk is replaced without a reboot, and operators do not see member ids.

**Test.** `ErasedVoterTest`. The change only removes cases in which Raft counts an erased voter, and was not modelled again.

**Cost.** If the lower of two active voters returns empty after a reboot or in a new container, the group needs `recover`. No rule avoids
that: the survivor sees the same as one side of the partition above, for any length of time, so no lease helps. A demoted voter cannot break the tie while it is absent. Each Raft batch has 12 more bytes.
