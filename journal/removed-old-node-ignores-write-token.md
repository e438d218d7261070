# A removed node of 0.5.0 applies a late write before it exits (open)

**Found by** a model tester. The last node of 0.5.0 was paused and drained, so the cluster issued tokens. A write with a token waited in its
socket. The node resumed, replaced a later acknowledged write, and exited.

**Cause.** 0.5.0 serves HTTP for about 1 s before it learns the feature level. It drops the token, and its write has no fence.

**Not tried.** Shards could refuse every write without a fence after the upgrade, but that stops the Java clients of 0.5.0. They could also
refuse only those of a removed node, if its connections can be told from a client's.

**Test.** `LateWriteTest.lateWriteThroughAnOldGatewayDoesNotUndoALaterDelete`, expected to fail. It covers the shard's part only.
