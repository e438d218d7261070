# A write that started after a lost majority ended as unknown

**Found** by a model tester, also in 0.5.0: 21 of 30 writes that started 8 to 23 s after two of three nodes had died.

**Cause.** A write for an unresponsive leader passes through a random node, or through any seed if a few draws find no responsive one. Unlike a
voter, that relay was not tested first. A dead one left the attempt unanswered, so it might have been applied.

**Fix.** A write is relayed only by a responsive node that has answered since the write began. Any other gets a ping first. Requests between
nodes are relayed as before, because no outcome depends on their unanswered attempts.

**Tests.** `LostShardWriteTest`, with killed and with paused nodes.

**Cost.** At most one more round trip per relayed attempt.

**Failed attempt.** A similar fix was withdrawn because `LiveMajorityTest.recoveryEvictsNoNodeThatReturnsDuringItsLease` failed with it. That test
also failed without any fix at 2 of 60 seeds, through [another bug](recover-fails-on-starting-node.md).

**Open.** A client that has been idle does not know that a connected voter has stopped without closing the connection, and sends its next write
there. That write is unknown: `firstWriteOfAnIdleClientIsRefusedWhileTheMajorityIsPaused` is expected to fail. Only a ping before every write would
rule that out; it was not tried.
