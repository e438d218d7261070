# A halted ID shard was rebuilt without consent

**Found** as a documented limit of 0.5.0. A shard halts when it has two histories, and may then hold acknowledged writes that the cells
have ignored. `recover` discarded them without `--accept-data-loss`.

**Cause.** Data counted as at risk only if a cell was lost too.

**Fix.** `ShardComparison` compares the cells with the longest halted log of each term, apart from ids with open writes. The plan lists
up to 20 differing ids, and needs the flag if there are any, or if no comparison is possible. The cells' points then stay: versions
cannot order two histories.

**Test.** `RepairSourceTest.haltedShardThatDiffersFromTheCellsNeedsConsent`.

**Cost.** The plan reads the halted shards and all cells. A replica that only lags by a term also asks for consent.
