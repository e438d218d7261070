# The rolling restart test failed on a busy machine

- **Found by:** A model, running the full test suite of 0.5.0.
- **Symptom:** `test_rolling_restart_to_new_addresses_fails_no_request` failed with "the change took 74.7 s, longer than the load's
  duration_s=60".
- **Cause:** The load ended on a timer, not when the change had ended.
- **Fix:** `chaos record --until-eof` continues after `--duration` until its input ends, and the test closes that input after the change.
  The load lasts at least as long as before, and still must cover the whole change.
- **Test:** The same test. A run with `--duration 1` failed before the fix, and passes with it.
- **Cost:** None.
