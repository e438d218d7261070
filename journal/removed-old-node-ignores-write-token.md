# A removed node of 0.5.0 applied a late write before it exited

**Found by** a model tester. The last node of 0.5.0 was paused and drained, so the cluster issued tokens. A write with a token waited in its
socket. The node resumed, replaced a later acknowledged write, and exited.

**Cause.** 0.5.0 serves HTTP for about 1 s before it learns the feature level. It drops the token, and its write has no fence.

**Fix.** Such a write looks like one of a Java client of 0.5.0, which must keep working. While the map has a removed node of 0.5.0, a node
rejects each new client without fences and probes those nodes (`UnfencedWriteFilter`). If none answers, it accepts the client's retry, which
a node that has exited cannot send.

**Tests.** `LateWriteTest.lateWriteThroughAnOldGatewayDoesNotUndoALaterDelete` and the two after it. The first now has a removed node;
without one, its request was that of a Java client of 0.5.0.

**Cost.** In such a cluster, a Java client of 0.5.0 retries its first write to each node: for 1 s if the removed address does not respond,
and for as long as a removed node runs.

**Limit.** A removed node passes if it reaches the shard's leader but leaves that node's probe unanswered for 1 s, and has not exited by then.
