# `recover` skipped a row whose id was damaged

**Found** by a model tester of 0.5.0.
One bit of an id was flipped in one replica of an ID shard. `recover` exited with 0, and the rebuilt cell lacked the point.

**Cause.** Rows were selected by their id before their checksum was verified.

**Fix.** Every row is verified first. After a damaged one, the coordinator reads another voter, or another survivor whose log is as
long, and otherwise fails. The damaged replica stays: emptying it could cost its group the majority. The scrubber also spares the
replicas of halted or unreachable groups, which no peer restores; a restart drops a damaged one, and keeps its files as `*.dropped`.

**Tests.** The five cases of `RepairSourceTest` with damage.

**Cost.** A rebuild of some ID shards verifies all rows of the cells. A run also fails if different rows are damaged in every replica.
