# A gateway's hidden pause let a timed-out write undo a delete

**Found** by a model tester of the [write fence](timed-out-write-overtakes-later-write.md). A gateway was paused with its clocks stopped. A Python
upsert to it timed out, another client's delete was acknowledged, and the point came back when the gateway resumed.

**Cause.** The gateway measured how long ago its caller had last waited on its own monotonic clock, so the write looked new.

**Fix.** `ClockGains` records when a reply's wall-clock time, or the local one, has gained on the monotonic clock. A write needs such a reply
from the shard's leader before it can renew its fence, and a duration that spans a gain then proves nothing. A node that has seen a gain also
changes the clock id of its tokens, for the nodes that ask it for a token's age.

**Rejected.** The request's `Coppice-Time` shows nothing if it was sent as the pause began. A closed connection may be noticed late.

**What remains.** The leader's clock may have lost the same time. The issuer of a token that another node checks may answer before it has
had any reply itself; that also takes a delayed request.

**Test.** `LateWriteTest.hiddenPauseOfAGatewayDoesNotUndoALaterDelete`.

**Cost.** Clients read the wall clock at each reply. A clock that steps forward, or is first seen over 50 ms ahead, can refuse writes of recently
written ids that are under way, and costs each holder of a token one retry.
