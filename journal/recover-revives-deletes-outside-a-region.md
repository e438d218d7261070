# `recover` restored points whose delete a present replica had applied

**Found** by a tester (a model), on real processes. With a cell and an ID shard both lost, an outdated replica of the shard had the points,
and a replica of their cell had applied the deletes during a rebuild. 1,176 of 1,438 deleted points returned. By reading, the same followed a dropped
ball of a large tree node, and a delete before its leaf was forwarded or handed off.

**Cause.** A cell proved a delete only by a watermark and its region. Rebuilds, dropped balls and handoffs change regions, and a replica cannot
evaluate its old one in a later tree.

| Option | Verdict |
|---|---|
| Store each leaf's exact region | Needs every competing center. A root of 10,000 centers of dimension 768 is 30 MB in each cell's checkpoint. During a rebuild the region also depends on leaves that other cells forward. |
| Keep the old tree, or the dropped balls, in the map | Grows without bound, and does not say what a replica owned at its log position. |
| A tombstone for every delete, forever | An outdated disk can be of any age, so no tombstone could ever go: 16 bytes per delete and replica, without bound. It also needs a new kind of store. |
| Tombstones of the latest deletes, and a report beyond them | Chosen |

**Fix.** Each cell keeps the id and version of its last 16,384 to 20,480 deletes (`TombstoneLog`). `SurvivorMerge` reads them from every present
cell, halted or available, and drops the rows that they cover. The region proof stays for older deletes. If a cell has dropped tombstones, or
has deletes from before this release, the run counts and lists the points that only an ID shard's replica supplied. A row that a repair takes back
from a forwarded leaf now leaves a departure, so that it gets no tombstone.

**What remains.** An older delete whose region has also changed is listed, not proven (`TreeRebuildTest.repairKeepsADeleteWhoseTombstoneWasDropped`, an expected failure).

**Cost.** Up to 320 KiB of heap and checkpoint per replica of a cell with that many deletes. A purge does not erase the ids. A run that loses data makes one more call per cell.
The effect on the write rate was not measured.

**Tests.** `TreeRebuildTest.repairKeepsADeleteThatPrecedesTheForwardingOfItsLeaf` and `TombstoneLogTest`.
