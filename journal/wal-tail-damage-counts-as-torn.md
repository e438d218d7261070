# The end of the log could be lost without an error

Both cases were accepted limits of 0.5.0, found by reading. They lose acknowledged writes where a group has one voter or trusts its disks.

| Case | Fix | Test in `WriteAheadLogTest` |
|---|---|---|
| Damage that covers the last batch and its sync marker, such as one zeroed sector or a truncation, counted as a torn write | After each sync, the empty file `synced-SEQUENCE` is renamed. A log that ends before that sequence is corrupt. | `detectsLossOfTheLastBatchTogetherWithItsSyncMarker` |
| After a failed sync, replay counted cached pages as durable if the kernel did not evict them | Replay writes the last marker and the records after it again, and syncs them | `persistsRecordsOfAFailedSyncThatThePageCacheDoesNotEvict` |

**Cost.** One rename per batch; [later](cheap-writes.md) one per 100 ms, except for sole voters. Earlier releases ignore the file.

## After a power loss

A model that reviewed the fix noted that a power loss could undo the rename. One damage to the batch and its marker then left the disk of a
crash before that batch. A batch with an entry of a sole voter, or any Raft record under `--trust-disks`, now syncs the directory before
it counts as durable (`SoleVoterLogTest`). With several voters, the restart rule treats such a disk as an old one, so they do not pay.

**Cost.** A second sync per batch in those cases. On a single node with ext4, on a busy machine, the median one-point upsert took 6.5 and 7.7 ms
instead of 4.6 and 5.8 ms, in two alternating runs.
