# A fenced write has no effect

**Problem.** A model that reviewed 0.6.0 found that a cell ignored the insertion of a completed version, but still applied the removal in the
same entry. For a deposed leader that removal changes nothing. After the rollback of an ID shard it erased an acknowledged point: searches
omitted it and called their result exact, and `recover` succeeded without it.

A search for the same kind gave these results:

| Write | In 0.6.0 |
|---|---|
| Overwrite within a leaf | Lost the point |
| Move to another cell, insertion fenced | No effect: the removal is a second step, which never started |
| Move to another cell, only the old cell has the watermark | Acknowledged. If the lost history had replaced the old row, the id then had two rows. |
| Delete | Acknowledged, because a removal did not name its intent. If the lost history had replaced the row, the point stayed. |
| Replay of a delete by `recover` | The same |
| Handoff | Not affected: the donor forwards only the changes that it has applied, and staging checks no watermark. |

| Option | Assessment |
|---|---|
| Skip the removal when the entry is applied | Replicas of 0.6.0 would apply the same entry differently, and the replay of an old log would revive a row. |
| The same in a new log command, behind a feature level | Two commands to keep, and no protection until the upgrade has ended |
| The leader drops the changes of a fenced id before it proposes (chosen) | The log and its meaning stay. It works as soon as the cell's leader is upgraded. |

The leader's applied state is not enough, because a watermark may be in an entry that is proposed and not yet applied. `WatermarkFilter`
therefore also merges the watermarks of every proposal, those of a handoff's activation included. `CellWrite` now names the intent of each
removal. A cell's leader of 0.6.0 skips that component, and behaves as before.

**Limit.** Two cells cannot refuse a move together. If only the old cell has the watermark, the new row exists already. The shard halts, the
write's outcome is unknown, and `recover` keeps the row with the higher version. A rollback that meets no watermark stays unnoticed.

**Tests.** Four cases of `ShardRollbackTest` failed before the change. `CellTest` pins the result of an entry that 0.6.0 has logged.

**Cost.** Eight bytes per removal between nodes, and one more lookup of a watermark per change on the leader. It was not measured.
