# No node could join once the cluster map exceeded 64 MiB

Found by a model tester of 0.5.0, with 4,400 tree nodes at dimension 4,096. The new node logged that its seed was unreachable, indefinitely.

**Cause.** `JoinReply` carried the whole map in one frame. So did the replies to probes, and other messages grow with the cluster's state too:
`SyncReply`, a `SnapshotOffer` of the directory or of a shard with many intents, the calls of `recover`, `HandoffActivate` and `ScanReply`.

**Fix.** A map above 256 KiB is sent without its routing tree. That is all that a probe needs, and a joining node fetches the rest in the pages
that clients use (`MapDownload`). Any other message between nodes, and `SyncReply`, travels in fragments if it exceeds a frame (`Fragmenter`).
Fragments leave as the socket takes them, so pings pass between them. Requests of clients keep the limit, and `TOO_LARGE`.

**Tests.** `MapServerTest.joiningNodeCompletesTheSummaryOfALargeMapFromASeedThatAnswers`,
`NettyTransportTest.deliversAMapThatExceedsAFrameAndLetsOtherMessagesPass`.

**Cost.** `JoinRequest` has a new component, and `Fragment` is a new message, which 0.5.0 ignores; its call then times out. Fragmented messages
may take a quarter of the heap, and must arrive within their call's timeout: 4 s for a snapshot offer, or about 140 Mbit/s for 64 MiB.
