# The repair of a cell made retries to intact ID shards unknown

`KnownWaitTest.recoveryRebuildsAWaitingNewCellWithoutFlags` found it, when other changes had shifted its random choices. After a `recover` that rebuilt only a cell, a client's first
write got no reply, and its retry ended with an unknown outcome.

**Cause.** A shard took every uncertain retry from before any repair for one that it might have forgotten. But only a rebuilt shard loses its sessions.

**Fix.** That rule now applies only to a shard that was ever rebuilt. Comparing with the repair that rebuilt it would be exact, but needs that version in the shard's state. The fix has no cost.

**Test.** The one above.
