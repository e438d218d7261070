# A shard that is rebuilt during an upgrade refuses Python clients

**Open. Found by** a model tester. One of five nodes ran 0.5.0, and `recover` rebuilt the ID shards. The current Python client was then
refused for lack of a write token, which no node issued.

**Cause.** A rebuilt shard has lost the clients' sequences, so [for 30 minutes](delayed-write-after-shard-rebuild.md) it requires a token with
a `client_id`. Tokens need feature level 3, because a shard leader of 0.5.0 ignores them.

**Rejected.** Admitting the write below level 3, or issuing tokens there. Either lets a delayed write replace an acknowledged one.

**Mitigation.** The error and the manual name the remedy: upgrade the last node of 0.5.0.

**Test.** `RebuiltShardClientTest.callerWritesOrGetsATokenWhileANodeRunsAnEarlierRelease`, expected to fail.
