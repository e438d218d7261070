# Watermarks without tombstones

This was decided by reasoning. The alternatives were not built or measured.

**Problem.** An insertion from a deposed ID shard leader can reach a cell after a later write removed that version, and
would revive the point.

| Option | Assessment |
|---|---|
| A tombstone per removal, collected by a watermark (the initial design) | Tombstones need a location, storage, collection and transfer in handoffs. |
| Only the watermark, with one version per batch | One write that waits for an unavailable cell keeps its batch open, so the other writes in it are not fenced or are held up. |
| Only the watermark, with one version per write (chosen) | The watermark must list the open versions. |

An id has one open intent. When a write removes version v, the intent of v has therefore completed, and the watermark sent
with the removal covers v. The cell merges it in the same log entry and ignores v from then on. A tombstone would be
collectable at the moment it was written.

With per-write versions, a stuck write is one exception in the watermark and holds up only its own id. The cost is that
the exception list grows with the open intents. A handoff transfers the donor's watermarks, so the fence follows the leaf.
