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

**What remains.** A group whose voters are all non-members can serve meanwhile.

**Cost.** One more sync per run. After a crash of the coordinator between the two phases, returning nodes wait for it or for an operator.
A node that has taken part in a repair cannot go back to 0.7.0 while its log has the pending history.

**Test.** `OpenSwitchTest`.
