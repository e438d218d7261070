# One slow receiver held all snapshot sessions

**Found by** a model tester, from reading. In the simulator, a returning node with a hung disk took all 8 sessions of both sources, and an added
node received no segment for 90 s.

**Cause.** The limit was per source, and a receiver renews its sessions for as long as it makes progress, or for 5 minutes of a hung write.

**Fix.** `SnapshotRequest` names the receiver. While one receiver has several sessions, up to 4 others get one each beyond the limit.

**Test.** `CatchUpTest.receiverWithAHungDiskLeavesSessionsToOthers`.

**Cost.** A source pins up to 12 snapshots instead of 8. All receivers of release 0.5.0 count as one.
