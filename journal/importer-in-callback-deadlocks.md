# `BulkImporter` in a callback deadlocked the client

**Found** by a model tester of 0.5.0: after `upsertAsync(...).thenRun(() -> importer.add(...))`, no request ended, and `close` blocked.

**Cause.** The importer waited on the client's I/O thread, without the check of the client's own blocking methods.

**Fix.** Each of its methods throws `IllegalStateException` there. So does `connect` on the thread of a shared event loop.

**Test.** `BulkImporterIT.blockingMethodsThrowOnTheIoThread`.

**Cost.** None.
