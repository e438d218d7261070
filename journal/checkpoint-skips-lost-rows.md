# `import --checkpoint` skipped rows that a recovery had lost

**Found** by a model tester, as a lead. After `recover --accept-data-loss`, or `--trust-disks` on a restored node, a resumed import exited
with 0 and left 25,904 of 30,000 points.

**Cause.** The checkpoint identified only the cluster and the input.

**Fix.** It records the latest rebuild, and is refused after another. An import during which a rebuild ran exits with 1. Trusting a disk
leaves no trace in the map, so a resumed import also looks up its last skipped ids, 1,024 per ID shard.

**Tests.** `ImportFaultIT`, `PartWriterTest.checkpointWithoutARecoveryIdIsValidUntilTheFirstRecovery`.

**Cost.** A lossless rebuild, or the deletion of one of those ids, also forces an import from the first row.

A restored disk with older vectors, and one that is trusted while the import runs, [followed later](import-misses-trusted-disks.md).
