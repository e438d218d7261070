# Erasure

**Problem.** 3.5 minutes after 5,000 deletes, each sampled vector was still in 7 or 8 files. A segment is compacted only
once a fifth of it is deleted, and the WAL of a quiet node is never truncated, so no time bounded that.

The design was decided by reasoning; the alternatives were not built.

| Option | Verdict |
|---|---|
| Overwrite the row in its file | Segments are immutable, checksummed and shared with copies in progress. The codes of the row would stay too. |
| Encrypt each vector, and delete its key | A key per point is as large a store as the points, with the same problem. |
| Compact after every delete | One delete would rewrite up to 500,000 rows on 8 replicas. |
| A purge per node, daily and on request (chosen) | Uses the existing rewrite and checkpoint. A node with 22 million vectors rewrites at most all of them once a day. |

A removed vector has five possible locations, and the steps of a purge follow from them:

| Location | Step |
|---|---|
| A replica that has not applied the delete | A read barrier |
| An ID shard's open intent, or the store of an open handoff, which checkpoints contain | Wait for the work that is open at the barrier |
| A segment, or a merge that began before the delete | Rewrite the segments with removed rows, and the results of such merges |
| The WAL | Start a new file, and checkpoint everything |
| A replaced segment that an export or a copy still reads | Wait for the deletion |

A node that is done can receive a snapshot from one that is not. It therefore remembers state machines, not groups, and resumes
when a new one appears. The command ends when all nodes are done in two polls in a row.

**Not covered.** A center of the routing tree is a mean of sampled vectors. It can equal one of them, if that vector
has many duplicates or is far from all others. Rounding the centers would break the cuts between nearly equal vectors and still reveal three digits.
