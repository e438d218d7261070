# `recover` silently kept a write that was never committed

**Found** by a tester (a model), by reading. If the only remaining replica of an ID shard is a deposed leader, its uncommitted entries take effect
unless a cell contradicts them.

**Cause.** That replica cannot tell an entry that was acknowledged from one that was replaced. Dropping them all would lose acknowledged writes.

**Fix.** The run counts the writes and deletes that it keeps without a known commit and without a cell's confirmation, and lists up to 100 ids.
They still take effect, and the plan needs `--accept-data-loss`.

**Not fixed.** After a majority has served from old disks without a repair, a cell of the lost history can hide points of the kept one
(`DivergedRebuildTest.newWritesSurviveASplitOfALostHistoryWithoutAnEviction`, an expected failure). Both histories have the same id and the same versions, so the repair
cannot tell to which one an available cell belongs. No fix was tried.

**Cost.** None.

**Test.** `RepairRiskTest.uncommittedWriteThatTakesEffectIsListed`.
