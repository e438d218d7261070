# A rebuilt ID shard lost the rows of a committed import

**Found** by a tester (a model). `recover --accept-data-loss` rebuilt an ID shard while the cells were copying an import by files. The rows that no cell
had yet were gone, although every replica of the shard was present and had them.

**Cause.** A repair filled a new shard only from the cells. Its survivors were left out, because their rows could be older than a write after the import.

| Proof that no write has followed | Verdict |
|---|---|
| The import's stage is still `FILLING` | A lost directory may have gone on, and it is usually lost together with a shard |
| The watermark of the row's cell does not cover the row | Chosen. A fill leaves such a watermark, as does each removal, so that cell has yet to copy the row. |

**Fix.** After the cells' rows, the new shard gets those rows of its latest survivors that pass this check (`ShardRebuild`). The import then fills the remaining cells from it.

**Cost.** Such a repair reads the shard once per survivor with the latest log. The plan still needs `--accept-data-loss`, because a survivor can lack the last parts.

**Test.** `ImportKnownIssuesTest.repairOfAShardKeepsTheRowsOfACommittedImport`.
