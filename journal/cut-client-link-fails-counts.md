# One unreachable node failed a Java client's counts

**Found by** a tester (a model). With the link between a client and one of three nodes cut, and steady writes by others, nearly every count, scroll and delete by filter failed after 10 s. The error claimed a lost majority.

**Cause.** A follower that has an open intent sends a scan to the leader, which learns of its completion up to 500 ms earlier. Under steady writes a follower always has one, so the call alternated between the followers.
A backup's upload always needed the leader. An export was not affected, because any replica serves it.

| Option | Decision |
|---|---|
| Relay these requests through a third node, as writes are | Pages of up to 16 MiB would pass through a node that has not reserved memory for them. |
| Never redirect | Each count that reaches a follower would wait up to 500 ms, in a healthy cluster too. |
| **The request says that the client finds the leader unresponsive** | Chosen. The follower then serves it, after the same read barrier as the leader. |

**Cost.** During the cut, counts took about 150 ms on average and at most 742 ms.

**Tests.** `CutClientLinkTest`.

**Open.** A tester (a model) found that a restore across such a link stays at 0%, and fails after 161 s: the chunks of an import by files go only to the leaders, and have no relay.
