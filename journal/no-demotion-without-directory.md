# Without the directory, idle groups never demoted dead voters

**Found** by a model tester of 0.5.0. Three of the directory's five voters died. An idle ID shard kept two of them as voters, and
stopped when a third restarted 40 s later.

**Cause.** An idle leader probed a voter, and an idle follower its leader, only if the map said that the node was down. Only the
directory writes that.

**Fix.** While a node has no current health from the directory, its groups probe every voter or leader whose node has sent no Raft
message for 2 s (`PeerContacts.needsProbe`). A closed connection would not do as the trigger: a power loss closes none.

**Test.** `IdleDemotionTest`. The original script passes now and then without the fix.

**Cost.** During an outage of the directory, an idle group exchanges at most one probe per voter every 2 s.
