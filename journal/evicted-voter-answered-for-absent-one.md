# Another node at a voter's address ended the wait for that voter

**Found** by a model tester of c2e5350b.

**Symptom.** `recover` on C evicted A and B, and C stopped. A and B started, with B or an empty node at C's address. They acknowledged a write
that was lost when C started at another address.

**Cause.** `DemotedVoterCheck` accepted any map from C's address.

**Fix.** Only a reply with C's node id ends the wait.

**Test.** `DemotedVoterTest.otherNodeAtTheRecoveredNodesAddressDoesNotEndTheWait`.

**Cost.** If C has lost its disk and no node has a [membership lease](evicted-nodes-acknowledge-lost-writes.md), an empty node at C's address
no longer ends the wait, because A and B cannot tell that from a move of C. `recover --yes --accept-data-loss` ends it
(`restartedVotersServeOnceTheDemotedOneIsReplaced`, whose first assertion is expected to fail).
