# A node that returned with its own disk stopped groups of two active voters

**Found** by a model tester of 0.5.0. A node started once on an empty directory, and so replaced its former self. After a restart on its
real disk, every group with two active voters stayed unavailable.

**Cause.** The groups waited for the interim node. The returned one answered for it, but counted as its successor only if the map did
not list it as replaced. Only the directory lifts that state, and it needed the same vote.

**Fix.** Any node that answers at the address is the successor, unless it is evicted, and gets Raft messages (`PeerContacts`). The
[erasure rule](both-voters-replaced-across-partition.md) then applies as it does to an empty node, and the node joins as a new member.

**Rejected.** Letting the node supersede its `REPLACED` record. The directory would then keep the interim node as down for good in a
small cluster, because it takes a superseded record for a move.

**Test.** `ReturnedDiskTest.groupsWithTwoActiveVotersTakeTheNodeBack`. **Cost.** None.
