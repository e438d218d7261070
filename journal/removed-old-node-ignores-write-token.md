# A removed node of 0.5.0 applied a late write before it exited

**Found by** a model tester. The last node of 0.5.0 was paused and drained, so the cluster issued tokens. A write with a token waited in its
socket. The node resumed, replaced a later acknowledged write, and exited.

**Cause.** 0.5.0 serves HTTP for about 1 s before it learns the feature level. It drops the token, and its write has no fence.

**Fix.** Such a write looks like one of a Java client of 0.5.0, which must keep working. While the map has a removed node of 0.5.0, a node
rejects a connection's first write without a fence and probes those nodes (`UnfencedWriteFilter`). If none answers, it accepts the retry, which
a node that has exited cannot send.

**Tests.** `LateWriteTest.lateWriteThroughAnOldGatewayDoesNotUndoALaterDelete` and the five after it. The first now has a removed node;
without one, its request was that of a Java client of 0.5.0.

**A regression,** found by another model tester. The first version probed for 1 s per client id, one probe at a time. With the removed machine
powered off, a client with a new `WriteIdentity` per write waited 1 to 2.4 s for each, and with a timeout of 1 s, 16 of 28 failed. Now each
connection has its own probe of 200 ms, a relay checks its sender, and a client with an access token needs no probe
(`oldJavaClientWaitsForOneShortProbePerConnection`). One result for all connections would be unsafe, since a paused node is silent too.

**Cost.** In such a cluster without credentials, a Java client of 0.5.0 retries its first write on each connection: for about 0.3 s if the
removed address does not respond, and for as long as a removed node runs.

**Limit.** A removed node passes if it reaches another node but leaves its probe unanswered for 200 ms, and has not exited by then
(`oldGatewayThatAnswersNoProbeDoesNotUndoALaterDelete`, expected to fail).
The end of a partition can suffice, since the old node's connection may recover before that of the probe: the tester saw up to 20 of 20
deleted ids return, also with the probe of 1 s.

**A failed attempt** rejected every write without a fence on a connection that had carried a message between nodes, and let a relay identify
itself as upgraded. In two runs, 7 and 20 of the 20 ids still returned.
