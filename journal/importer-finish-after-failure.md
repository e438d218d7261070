# `BulkImporter.finish` returned although rows were dropped

**Found** by two model testers of 0.5.0 (also as `bulk_importer_finish_drops_batch`). In an outage that outlasted the retries, `add` or
`finish` threw a `WriteException` that listed 128 of 50,000 ids. The next `finish` returned, with 2,114 of 51,000 rows stored.

**Cause.** The exception was that of one batch. It unwound the upload window, the batcher and the sorted run, each of which had already
discarded its rows, and the importer kept no failed state.

**Fix.** A failed `add` or `finish` ends the import: it waits for the attempts in flight, and later calls throw `IllegalStateException`.
Rows stay in the window, the batcher and the sorter until the next stage has them, so the `WriteException` lists every id that may be
missing. Later calls do not repeat that exception, because a loop that retries on it would never end.

**Test.** `BulkImporterIT.failureListsEveryMissingIdAndEndsTheImport` and `failureWaitsForTheOtherUploads`.

**Cost.** A program needs a new importer after a failure. The list can include acknowledged ids of the failed call or sorted run.
