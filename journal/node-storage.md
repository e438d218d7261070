# Node storage

This was decided by reasoning. The alternatives were not built or measured.

**Problem.** A node persists many small Raft groups of three kinds, and must recover and copy each consistently.

**Checkpoints are WAL records.** A checkpoint file per replica would need its own syncs and an ordering against the log. A
record shares the group commit, and recovery is one replay. The cost: an idle replica's checkpoint retains old WAL files,
so old checkpoints are rewritten once the WAL exceeds 96 MiB.

**ID shards use `PointStore`.** RocksDB suits a key-value map, but it would add a second snapshot mechanism, and its
native threads and file I/O cannot run under a deterministic simulator. With `PointStore`, every snapshot is metadata
plus segment files, and the store can run on a simulated disk. Lookup and compaction costs were not compared with RocksDB.

**The writer names the leaf id.** If the cell routed each vector, every replica would repeat the tree descent while
applying the entry. The ID shard's leader has already routed it to find the cell, so it sends the leaf id and the cell
only tests ownership. The cost: after a refinement, writers with the old tree are rejected once and route again.
