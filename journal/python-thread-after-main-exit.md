# Python: calls failed once the main thread had returned

- **Found by:** A model tester of 0.5.0.
- **Symptom:** An upsert in a non-daemon thread, or in an `atexit` handler, raised `RuntimeError` and stored nothing.
- **Cause:** `ThreadPoolExecutor` refuses work as soon as the main thread ends.
- **Fix:** `run_tasks` uses plain threads, and the caller takes tasks too, so it finishes alone if no thread can start. Catching the error
  of `submit` was rejected: it can come after the task is queued, which would then run twice.
- **Test:** `test_client_works_after_the_main_thread_has_returned`, which fails without the fix.
- **Cost:** None.
