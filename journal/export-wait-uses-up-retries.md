# An export's wait for cursors used up its retries

**Found** by a model tester: after waiting for the cursors of a killed export, a directory export failed at the first restart of a node. An export to a
single file did not wait at all.

**Cause.** `PartExporter` counted each `OVERLOADED` reply as an attempt, and only it had the wait.

**Fix.** `OverloadRetry` waits for both kinds of export, for 75 s from the first refusal, and outside the count of attempts.

**Test.** `PartExporterTest`, `AbandonedExportIT`.

**Cost.** A single-file export starts again after each refusal.
