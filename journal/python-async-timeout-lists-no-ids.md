# Python: an asynchronous write that timed out before its start listed no ids

**Found by** a tester (a model). With all 256 threads busy, it raised a plain `CoppiceError`.

**Cause.** `AsyncClient` created that error outside the write.

**Fix.** Upserts, payload updates and deletes by id convert it into a `WriteError` that refuses all ids. That also covers a timeout while the first call connects.

**Cost.** The ids are converted on the event loop after such a timeout.

**Test.** `test_write_outcomes.py`.
