# A deposed directory leader renewed an evicted node's membership lease

**Found** by a model tester of [the lease](evicted-nodes-acknowledge-lost-writes.md). The leader and a follower were paused during their eviction,
resumed, and restarted. They then acknowledged a write that was lost. Conversely, a leader that kept its quorum never regained its lease after a pause.

**Cause.** A node acquired the lease when any other node answered its report.

**Fix.** After a pause, a quorum probe of the directory must succeed first. The node's own answer then counts too.

**Test.** `PausedLeaseTest`.

**Cost.** One probe after a pause that outlasts the lease.
