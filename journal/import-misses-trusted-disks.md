# `import` succeeded although `recover --trust-disks` had lost its rows

**Found** by a model, as a gap of [an earlier fix](checkpoint-skips-lost-rows.md). A running import, or a resumed one that overwrote ids,
exited with 0 and left rows missing or old.

**Cause.** Only a rebuild changed the recovery id, and the checkpoint's lookup only checked that ids exist.

**Fix.**

- Before it trusts a disk, `recover` stores a higher version of the `Recovery` fact on all present nodes. Only the random bits change. Evictions
  depend on the run count, so there is none, and the format is the same. An unfinished rebuild gets no marker, which could supersede its steps.
- A client's map can be ahead of a restored directory, and then misses the marker. The importer therefore also checks the recovery version in
  the last write token of each ID shard. A cell refuses writes with an older version, so this covers restored cells too.
- The lookup compares vectors, unless a later row repeats the id. That is for an old disk that starts without `recover`.

Reading all rows back was rejected: it sees no cell, and takes another client's write for a loss.

**Tests.** `test_restored_disk.py`, `RecoveryMarkerTest`, `CoppiceClientTest.importerDetectsARecoveryThatOnlyAWriteTokenNames`,
`RecoveryVersionsTest.markerChangesOnlyTheRandomBits`, and in `ImportFaultIT`
`checkpointIsRefusedIfItsLastRowHasAnotherVector` and `checkpointIsValidIfLaterRowsRepeatItsIds`.

**Cost.** Trusting intact disks, or overwriting one of the checkpoint's last ids, also forces an import from the first row.

**Limits.** A coordinator of 0.5.0 stores no marker. If all present disks precede an earlier marker, a returning node can bring that one back;
only the lookup then protects a checkpoint that has it.
