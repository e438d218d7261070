# A repeated `recover` copied ID shards that were not yet full

**Found** by a model tester of 0.5.0.
A node died while `recover` filled new ID shards. The second run copied 0 of 30,000 points, exited with 0, and deleted
a complete replica of the cell.

**Cause.** Any shard replica with an applied entry counted as the only source of its ids, even one that the first run had just created.

**Fix.** A new shard gets its first version with the last entry of its refill. Until then its watermark covers nothing, so the
[merge](stale-shard-overrides-current-cell.md) takes its rows, and concludes nothing from those that it lacks. That also holds for a
lagging replica of a shard that was filled long ago, which a mark in the `Recovery` fact would miss. The merge reads the halted cells of
earlier runs too.

**Test.** `RepairStepTest` crashes the coordinator and loses a further node at each step, and compares each id with the remaining disks.

**Cost.** None. A shard that 0.5.0 has left half filled needs [another proof](upgraded-recover-trusts-half-filled-shard.md).
