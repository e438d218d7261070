# Large plain writes of new ids were refused as written again

- **Found by:** Two model testers. It is a regression of [the write fence](timed-out-write-overtakes-later-write.md).
- **Symptom:** On 512 MiB heaps, 15 of 24 plain HTTP upserts of 100,000 new ids failed with "the ids may have been written again".
- **Cause:** When a node dropped a generation of its table of recent writes, that counted as a write of every id. A gateway cannot renew
  the fence of its caller, so a request that waited for two generations failed, also through its own rows.
- **Fix:** Past the table's horizon, the stored state tells what the id's last write was.

  | Stored state | Last write | Evidence that it preceded the fence |
  |---|---|---|
  | Absent | A delete | A table of deletes only |
  | Present | It left the row's version, or changed nothing | The time of that version (`VersionHistory`), and a table of unchanged upserts only |
  | Equal to what the row writes | Any | None is needed: the row changes nothing |

  So no bulk write displaces the evidence that its own rows need. A client that can renew its fence still does that instead.
- **Rejected:** Holding back admissions while an older write is queued. The entries of other leaders fill the table too, and a write also
  waits at its gateway.
- **Test:** `DroppedWriteTest`, which also tries a late write against each kind of dropped one.
- **Cost:** Up to 1/32 more of the heap under deletes and unchanged upserts, and 1/128 for the versions. A refusal remains, and names its
  cause, for an insertion that waits during more than heap/4,096 deletes, and for a change that waits during as many unchanged upserts.
