# `recover --trust-disks` skipped a lossless rebuild

**Found** by a model tester of 0.5.0.
Only a cell waited, and one of its disks was restored. With the flag, which the error message recommended, searches lost 50 of 100 points.

**Cause.** The flag demanded trust instead of permitting it.

**Fix.** A waiting group is rebuilt whenever that is lossless. The error recommends plain `coppice recover`.

**Test.** `RepairSourceTest.waitingCellIsRebuiltAlthoughDisksAreTrusted`.

**Cost.** In that case the command now evicts the absent nodes, and a rebuilt ID shard refuses writes for two minutes.
