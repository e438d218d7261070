# After an upgrade, `recover` trusted a shard that 0.5.0 had left half filled

**Found** by a model tester. A node died while 0.5.0 refilled the ID shards. After an upgrade, the repeated run kept 21,842 of 60,000 points,
although a complete replica of the cell was present.

**Cause.** A version above 0 counted as [the end of a refill](repeated-recover-copies-half-filled-shards.md), but 0.5.0 raises it with each page.

**Fix.** A rebuilt shard is filled only if it has the first version of its own rebuild, or a later batch. Its leader commits no batch while
the recovery lists it. A shard that 0.5.0 has filled, and that has had no write since, gives its rows but proves no delete.

**Test.** `ShardRepairTest`.

**Cost.** None.
