# An entry of another history stopped the node

**Found** by a model reviewer, in 3 of 8 simulated runs. After [two old disks](two-old-disks-lose-writes.md), two histories can give different entries the same term and index.
Raft then takes the logs as equal, and an ID shard got an entry that completes an intent which it does not have. The exception ended the process, at every start.

**Cause.** The shard noticed that in the middle of the entry, when it could no longer stop cleanly.

**Fix.** It checks the whole entry first. If that fails, only its group halts, and the entry counts as not applied. A repair reads the replica's state from before that entry.

**Rejected.** Dropping the replica as corrupt. It may hold the only copy of acknowledged writes.

**Cost.** One more hash lookup for each written id and each completed intent; not measured. A foreign entry that happens to fit is still applied.

**Test.** `DivergedRebuildTest.entryOfAnotherHistoryHaltsOnlyItsGroup`, which proposes such an entry itself.
