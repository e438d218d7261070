# `recover` revived a deleted point without listing it

**Found** by a tester (a model). Ten points moved to another cell and were deleted there, and that cell dropped their tombstones. They returned from an outdated
node, and the run listed none.

**Cause.** Any replica of a cell counted as a confirmation of a row, also one as old as the ID shard's. A second cause, found by reading: the tombstones of a merged
cell retire with it, and no remaining cell counted as having lost any.

**Options.** Comparing a replica's watermark with the oldest remaining tombstone is unsound: a tombstone has the version of the removed row, not that of the delete.
Handing tombstones to the recipient of a merge would prevent some revivals, but changes the handoff's log commands; it was not tried.

**Fix.** Once a replica has dropped tombstones, or a cell of the collection has retired, only a replica with every commit confirms a row. So does the only replica
that has dropped any. The report still prints 100 ids, and the coordinator logs all.

**Cost.** In such a collection, a run that loses data lists nearly every point of both a lost cell and a lost ID shard, at up to 22 bytes of log each. The points still return.

**Test.** `TreeRebuildTest.repairListsAMovedPointWhoseTombstoneIsGone`. `repairKeepsADeleteWhoseTombstoneWasDropped` now expects a second id, which only outdated replicas have.
