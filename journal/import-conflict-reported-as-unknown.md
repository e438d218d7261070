# An id conflict ended `import` with `OUTCOME_UNKNOWN` and "safe to run again"

**Found** by a model tester, who wrote an id during an import without ids.

**Cause.** `BulkImporter` reports any failure after its first stored row as an unknown outcome, and dropped the code of the failed batch.

**Fix.** The batch's error is the exception's cause. The command names the conflict and `--ids` or `--row-ids`, and exits with 1.

**Test.** `ImportFaultIT.conflictIsNotReportedAsAnUnknownOutcome`.

**Cost.** None.
