# Python: a write gave up although its batch made progress

- **Found by:** A model tester.
- **Symptom:** With 16 writers on four cores, 14 calls ended with `OUTCOME_UNKNOWN` after 30 s, right after an attempt that had stored rows.
- **Cause:** A write batch had one deadline, set at its first attempt. Only searches restarted it.
- **Fix:** `timeout_s` restarts after each attempt that acknowledges further ids. The Java client's timeout is documented per request, not per progress.
- **Test:** `test_timeout_restarts_when_a_batch_makes_progress`.
- **Cost:** A batch with some ids in a lost cell fails later, by the duration of the attempt that stored the others.
