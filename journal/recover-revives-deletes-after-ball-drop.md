# `recover` without flags brought deleted points back

**Found** by a model tester, by reading; shown in a unit test, not on real processes. A cell and an ID shard are lost, the cell's survivor has
every commit, and the shard's is behind. The plan then needs no flag, but kept the shard's rows that the cell had deleted.

**Cause.** A cell stores only a part of an ancestor with over 256 centers. Once any cell had dropped a ball of that node,
[the merge](stale-shard-overrides-current-cell.md) gave the survivor an empty area, because a drop can enlarge a leaf.

**Fix.** A drop enlarges only leaves of the cell that commits it. The latest survivor of a cell whose commits are all present therefore
covers those of its leaves that the current tree still gives to that cell.

**What remains.** A survivor that may be behind still proves no delete after such a drop, since its own cell may have made it. That plan needs
`--accept-data-loss`, as does the repetition of an interrupted run that had lost both kinds of group.

**Test.** `CellSurvivorsTest`.

**Cost.** None.
