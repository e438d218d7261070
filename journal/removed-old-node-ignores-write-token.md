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

**Silence proved nothing.** When a partition ended, the old node's connection recovered before that of the probe, and a model tester saw 20 of
20 deleted ids return. The sender is now identified:

- With credentials only nodes have a certificate, so a write with one and without a fence is rejected. An upgraded relay that has checked its
  own sender first sends a `ClockRequest`, which 0.5.0 lacks, and that exempts its connection.
- Without credentials all nodes listen on loopback, so the source address tells nothing. But the node can bind the removed node's address, which
  fails while that process runs, even if it is paused or its packets are dropped.

The tests are `oldGatewayThatAnswersNoProbeDoesNotUndoALaterDelete`, the two after it, and `LocalSenderTest.bindDetectsAListenerThatAcceptsNoConnection`.

**Cost.** In such a cluster without credentials, a Java client of 0.5.0 retries its first write on each connection: for about 0.3 s if the
removed address does not respond, and for as long as anything listens there other than a member that is `UP` or an upgraded node that answers the probe.
That includes [a paused or cut-off member](paused-successor-blocks-old-client.md).

**Limit.** Without credentials, a gateway passes while nothing listens on its node's advertised address: a port forwarder has stopped, or
an evicted node is erasing its disk. It then sends the same messages as a Java client of 0.5.0, from the same address
(`oldGatewayWithoutAListenerDoesNotUndoALaterDelete`, expected to fail). This was read from the code, and not shown on real processes.

**A failed attempt** rejected every write without a fence on a connection that had carried a message between nodes, and let a relay identify
itself as upgraded. In two runs, 7 and 20 of the 20 ids still returned.
