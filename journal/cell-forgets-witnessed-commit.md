# A cell forgot a write that its ID shard had seen it commit

**Found** by a model that reviewed [two old disks](two-old-disks-lose-writes.md) and [memory snapshots](memory-snapshot-restores-sync-position.md). Both arguments compare only
the states of a group's voters. With five nodes, two old disks roll back a cell but not its ID shard. Searches then missed points that a get returned, and nothing reported it.

**Cause.** Only a voter's own machine remembered its commit position.

| Evidence | Verdict |
|---|---|
| The commit position in a second directory | Needs a second volume, so it cannot be a default |
| The ID shards' rows, compared with the cell's | Scans all data after each power loss |
| The position in each of the shard's log entries | Survives a reboot of all nodes, but adds about 24 bytes per cell to each batch, and a cell would wait for its shards' elections. Not built. |
| The position in the memory of the shard's leader | Chosen |

**Fix.** A cell's reply to a write has its commit position, which the receiving node keeps (`CommitWitness`). A candidate whose quorum has fewer than half of the voters as recovered
asks the voters of the ID shards. It treats their highest position like one from its own `/dev/shm`, so the cell waits, and `recover` rebuilds it from the shards without flags.
A silent witness counts as one that knows nothing: the run in which it has failed must serve.

The check belongs to the pre-vote. In a first version the election repeated it, so by reading, one that took longer than the answers are valid could never have ended.

**Model.** [sync-position.pml](sync-position.pml) with `-DWITNESS`, for a witness that knows the last write. Without a fault bound no write is lost (1.6 million states); without
the witness one is. Within the bound the witness stops no quorum.

**Cost.** 17 bytes in each reply of a cell, and one table entry per cell. An election that relies on restarted voters takes two more round trips, or 1 s more if a witness
has just become silent. After a power loss each node sends up to 64 inquiries. None of that was measured on real processes.

**Test.** `CommitWitnessTest`. Both of its losses go unnoticed if the positions are not recorded.

## What remains

| Case | Why |
|---|---|
| Three nodes, of which two are restored and the third has missed the write | No evidence exists: the nodes have the state of a power loss at the time of the copies |
| Every node that led a shard of a lost write has restarted, is unreachable, or is not among the 64 | The shard's rows still show the loss, but only the two rejected options read them |
| An ID shard or the directory is rolled back, which takes three old disks from five nodes on | Not built. A cell still halts the shard once that assigns a version again. |
| A former leader returns from a partition without having stepped down | By reading: it needs no election, and only elections ask. Not reproduced. |
| A running node is cloned or resumed | Its voters count as recovered, and may hold no election. Asking at each read would cost a round trip to every witness. |

**Checked** by a reviewer (a model), by reading. Only the first case has no default fix. With five nodes the ID shards' disks show the loss even after all have rebooted, so the run differs from a power loss.
The position in the shard's log entries would fix that, and was rejected only for its cost. Witnesses for ID shards and the directory are possible too.
Elections also [skipped reachable witnesses](reconnected-voter-skips-witnesses.md).
