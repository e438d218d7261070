# Restarts extended a rebuilt ID shard's refusal of writes

**Found** by a model tester of 0.5.0.
After a rolling restart, writes were still refused 160 s after the rebuild, and `status` exited with 0.

**Cause.** Each node measured the two minutes in memory.

**Fix.** The version of the `Recovery` fact counts eight intervals of 15 s, which any node may advance. A restart of all nodes repeats
at most one. `status` reports `SHARDS_READ_ONLY`.

**Tests.** `RecoveryFenceTest.restartDoesNotStartTheReadOnlyPeriodAgain`, and the health test of `RepairSourceTest`.

**Cost.** At each interval, cell writes in flight are retried once after a refresh of the map.
