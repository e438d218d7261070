# Crashes during the switch of a history could lose later writes

**Found** by a tester (a model), by reading, and then shown in the simulator. The coordinator switched and crashed. The other present node had only the
pending history, and acknowledged writes with the returning nodes. Those were evicted when the coordinator started.

**Cause.** A pending history had no effect. The coordinator only switched last, which covers one crash.

| Option | Verdict |
|---|---|
| A node with a pending history switches by itself | Evicts present nodes that have not stored it yet |
| It refuses all requests | Stops healthy groups after one crash |
| The switched node goes back | Clients and evicted nodes may have acted on the switch |
| Two-phase commit, which fences only the non-members | Chosen |

**Fix.** The pending history names its coordinator and its members. The coordinator syncs its decision before any node switches. A node that does not know
the outcome takes no Raft message and no map from non-members, vouches for none of them, and asks the coordinator (`SwitchResolver`). If that is lost, the next run evicts it.

A first version fenced only Raft. `RepairCrashTest` then showed the map of a returned node reaching the new history.

**Groups of non-members alone.** No member takes part in those, so they still acknowledged writes. A member now lists its pending histories in the reply to
a node's eviction check, and sends the non-members an `OpenSwitchNotice` at each tick. The reply alone did not suffice: the test's member starts after the returning nodes.
A node that has heard of such a history drops all Raft messages, and asks that member until the outcome is known.

**What remains.** If every member is down or cut off, the returning nodes know nothing of the repair. They see the same as after a power loss from which the members
do not return, and there a group with all its voters must serve. Waiting for all nodes would stop a whole cluster after each power loss that destroys one machine,
and a majority of the nodes proves nothing, because `recover` works from a minority. It is the case of [`recover` during a partition](recover-during-partition.md).
`OpenSwitchTest.groupsOfReturningNodesAcknowledgeNoWriteWhileAllMembersAreDown` is expected to fail.

**Cost.** One more sync per run. After a crash of the coordinator between the two phases, returning nodes wait for it or for an operator.
A node that has taken part in a repair cannot go back to 0.7.0 while its log has the pending history.

**Test.** `OpenSwitchTest`.

**Checked** by a reviewer (a model), by reading. The argument for what remains holds. The fence had [a defect](aborted-switch-fences-returned-nodes.md).
