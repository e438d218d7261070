# The end of the log could be lost without an error

Both cases were accepted limits of 0.5.0, found by reading. They lose acknowledged writes where a group has one voter or trusts its disks.

| Case | Fix | Test in `WriteAheadLogTest` |
|---|---|---|
| Damage that covers the last batch and its sync marker, such as one zeroed sector or a truncation, counted as a torn write | After each sync, the empty file `synced-SEQUENCE` is renamed. A log that ends before that sequence is corrupt. | `detectsLossOfTheLastBatchTogetherWithItsSyncMarker` |
| After a failed sync, replay counted cached pages as durable if the kernel did not evict them | Replay writes the last marker and the records after it again, and syncs them | `persistsRecordsOfAFailedSyncThatThePageCacheDoesNotEvict` |

**Cost.** One unsynced rename per batch. Earlier releases ignore the file.

**What remains.** The rename is not synced. A power loss that undoes it, together with damage to the batch and its marker, leaves exactly the
disk of a crash before that batch. A second sync before each acknowledgment would only require damage in one more place. With several voters,
the restart rule treats such a disk as an old one.
