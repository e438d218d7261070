# `recover` published the rows of an aborted import

**Found** by a tester (a model). Two of four nodes were lost during an import by files. The importer reported that it had stored nothing, but
the collection had 524,288 points.

**Cause.** A repair read all stores of a halted replica. That was meant for a cell's handoff, and later included an ID shard's staged rows.

**Fix.** A halted shard that an import fences has rows only if the merged record shows that import as committed
(`ShardRepair.listCommittedStores`). Never reading staged rows would lose a committed import whose commit the survivor has not applied.

**A related loss.** After the commit, a rebuilt shard gets only the rows that cells have copied, and only a running importer was told. The plan now reports that
as data at risk. [A later fix](rebuilt-shard-loses-imported-rows.md) copies the rows from the shard's survivors.

**Cost.** That plan needs `--accept-data-loss`.

**Tests.** `RepairRiskTest.stagedRowsOfAnUncommittedImportStayHidden` and `.lostShardOfACommittedImportIsARisk`.
