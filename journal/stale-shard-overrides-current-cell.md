# `recover` preferred a stale ID shard to a current cell

**Found** by a model tester of 0.5.0.
With a cell and an ID shard both lost, `recover --accept-data-loss` undid 28 of 150 upserts and 10 of 50 deletes
that a present replica of the cell had. Starting one more node lost more data.

**Cause.** A cell's survivor was read only for shards without any survivor, because a union of rows undoes deletes.

**Fix.** `SurvivorMerge` reads every survivor, and looks each page up in the others. A removal reaches a cell with a watermark that
covers the removed version. So a replica that owns a row's leaf, has that watermark and lacks the row has removed it, and one with a
lower watermark is only behind. The same holds for an ID shard. A row stays unless a replica has removed it or has a later version.

A shard's open intents and unapplied entries may be acknowledged, or may be those of a deposed leader, whose versions other writes have
taken. `RowSelection` keeps them unless a cell proves that they never completed. It replays them on a copy, so a repeated run
still knows which were committed.

| Rejected | Reason |
|---|---|
| The source with the higher watermark | A cell's watermark advances only with removals, and neither source need include the other. |
| All ids in the coordinator's memory | A minority of the nodes may have to merge every point. |

**What no merge can tell.** These need the loss of both current copies of the id, or a second fault:

- If the only shard survivor is a deposed leader, its uncommitted write can take effect where no cell's survivor contradicts it.
- A cell stores only a part of an ancestor with over 256 centers. If that node has changed since, the survivor proves no delete,
  unless it [has every commit](recover-revives-deletes-after-ball-drop.md).
- The watermarks of a cell that has lost committed entries also exclude the rows that it has lost.

**Tests.** `RepairStepTest` and `RowSelectionTest`. `RepairScripts` no longer clears the history: `PermittedLosses` adds only the
states that the present disks allow.

**Cost.** Each row at risk is read from every survivor, and looked up in those of its shard and leaf. All present nodes must have feature
level 3; otherwise the run refuses before any change.
