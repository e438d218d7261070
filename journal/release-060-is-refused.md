# Nodes and Java clients of 0.6.0 are refused

**Found by** a tester (a model), and listed as a known issue. While a node or Java client of 0.6.0 remained, a wrong clock could cause a stale read or let a late write replace a later one.
A client of 0.6.0 could also read from evicted nodes, and a node could go back to 0.6.0 in a cluster at feature level 4. Rolling upgrades from 0.6.0 failed requests in four of six early runs.

**Cause.** That release depends on clocks, and has no history id. No later node can make up for either.

**Fix.** The lowest feature level is 4, as [it was 3 before](oldest-supported-release.md). Stored data of every release still opens.

| Peer | How it is recognized | Result |
|---|---|---|
| A node or Java client of 0.6.0 sends a request | Its envelope has a wall-clock time. No request of 0.7.0 has one. | An error that says what to do |
| A node below level 4 answers a client's request | The same; 0.7.0 sends that time in replies until level 4 is in effect | The answer counts as lost |
| A node starts beside a member of 0.6.0, or of 0.7.0 at level 3 | The probe before it opens its replicas | It exits with code 2, and can go back |
| A Java client or command connects to such a cluster | The map | An error that says what to do |
| The Python client searches on a node of 0.6.0 | The result lacks `has_more` | An error |

**A cluster of 0.7.0 that is still at level 3** would accept a returning node of 0.6.0, with its leases. Joining it would have kept all the code for that level. So its upgrade must be finished first, by starting or
draining the nodes that it waits for, or it upgrades by a full stop. A new node can miss the probe in a partition. It then refuses the nodes of 0.6.0, but cannot tell the requests of 0.7.0 at level 3 from those at level 4.
One such voter could back the lease of an old leader, and then elect the new node, which waits for no lease. Its vote reports the lease, so that vote does not count.

**Deleted:** the lease horizon in Raft and in the nodes, the timed departure window, the write counter that followed the clock, estimated tokens, the writer of segment version 4, the choice of a
coordinator for `recover`, the clients' second search for `has_more`, and every test of level 4.

| What stays | Reason |
|---|---|
| Unused components of messages, `StatusReplies`, the second tag of `Extensible` | They are the wire format of 0.7.0 too. |
| The directory publishes a promoted tree again | Replicas of 0.7.0 apply the same log, and should reach the same state. |
| The readers of old logs, segments and sessions; evictions without a history; the removal of old read replicas | Stored data |

**Cost.** An upgrade from 0.6.0 needs a full stop, or two rolling restarts, and its Java clients must be upgraded first.

**Tests.** `Release060Test`, `OldReleaseTest`, `ReadTest.voteOfAMemberThatMayBackALeaseDoesNotCount` and `test_results_of_release_060_are_refused`.

On real processes, a new node exited beside 0.6.0 and beside 0.7.0 at level 3, and started again with its old release. The new `query` refused both clusters, and that of 0.6.0 was refused.
A cluster of 0.6.0 reached level 5 with its points through 0.7.0, and by a full stop in which one node first returned with 0.6.0.
