# Open: a paused member at a removed node's address blocks Java clients of 0.5.0

**Found by** a model tester. In a cluster without credentials, an upgraded node joined at the address of a removed node of 0.5.0. While it
was paused or cut off, every write of a newly connected Java client of 0.5.0 was refused. Current clients were unaffected.

**Cause.** A regression of [the check for removed nodes](removed-old-node-ignores-write-token.md). Once the member is `DOWN`, its address is probed,
and a listener that does not answer may be the removed node. `SimulatedNetwork.mayComeFrom` hid that, because it knew the true sender. It now
knows only whether a process listens. So `oldJavaClientWaitsForOneShortProbePerConnection` now delays packets to an address without a listener.

**A failed attempt** ignored that silence at the address of a member. The client then wrote, but so did a removed node that restarted there
after the member had stopped, and whose probe was lost (`LateWriteTest.oldGatewayThatRestartsAfterItsSuccessorAndAnswersNoProbeIsRejected`).
0.5.0 serves from its stored map without asking another node, and its write can undo a later one. The refusal is the lesser harm.

**Workaround.** Upgrade the client, or resume or stop the member.

**Test.** `LateWriteTest.oldJavaClientWritesWhileTheSuccessorIsPaused` is expected to fail.
