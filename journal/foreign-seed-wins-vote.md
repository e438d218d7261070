# One seed of another cluster won the seed vote

**Found** by a model tester of 0.5.0.

**Symptom.** An import, or a new node, used another cluster that had taken one seed's address, and overwrote its points. The other
seeds were paused, or came after the fifth in the list.

**Cause.** `SeedVote` asked only five seeds, and counted only those that answered within 2 s.

**Fix.** Every seed is asked. A client fails if the answers name different clusters. A client or node also needs more than half of the
seeds for the cluster: those that have answered for it, and silent ones whose addresses are in its map. A foreign map lacks those
addresses, so the length of an outage does not matter. Seeds without a cluster do not count.

**Rejected.** Waiting for silent seeds for a part of the timeout: a longer pause defeats it. Refusing to start a node whose seeds disagree:
one reused address would then block every replacement of a disk.

**Test.** `IdentityTest.seedOfAnotherClusterDoesNotWinWhileTheOthersAreSilent` and `clientAsksEverySeed`.

**Cost.** A connection waits up to 0.8 s for a seed that hangs. If half of the seeds are silent and are not advertised addresses of the
cluster, the client needs the cluster id.
