# A backup exited with 0, but could not be restored

**Found** by a tester (a model). After one stored vector was damaged, every later backup shared that object. Separately, a target that was unmounted for a moment lost chunks, and the backup was listed as complete.

**Cause.** A node read only the keys of the chunks that it built on. The command checked that it saw each new index, but not the index's chunks.

**Fix.** `ShardCursor` verifies whole chunks, and a damaged one makes the node upload that shard anew. The command checks every new object in its listing. Stores' own checksums were no option: a directory has none, and an S3 server reports the one that it recorded at the upload. A sample would only lower the probability.

**Cost.** An incremental backup downloads its base, one to three times the size of the points, instead of 20 bytes per point: for 64 dimensions, at least 276 bytes. Uploads are unchanged. The command reads one index per changed shard.

**Test.** `BackupTest`: `backupReplacesTheDamagedVectorsOfItsBase`, `backupFailsIfAChunkHasNotReachedTheTarget`.
