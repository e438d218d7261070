# The rolling restart test failed on a busy machine

- **Found by:** A model, running the full test suite of 0.5.0.
- **Symptom:** `test_rolling_restart_to_new_addresses_fails_no_request` failed with "the change took 74.7 s, longer than the load's
  duration_s=60".
- **Cause:** The load ended on a timer, not when the change had ended.
- **Fix:** `chaos record --until-eof` continues after `--duration` until its input ends, and the test closes that input after the change.
  The load lasts at least as long as before, and still must cover the whole change.
- **Test:** The same test. A run with `--duration 1` failed before the fix, and passes with it.
- **Cost:** None.

## Failed requests on a starved machine

A model then ran the test's change four times on 12 cores with 70 to 145 runnable threads, and once on one of those cores. Two runs passed. In the
other three, Java requests failed, mostly with `OVERLOADED`; no Python request failed, and no answer was wrong.

The restarts were not the trigger. The load starts at its full rate on JVMs that have compiled nothing yet, and exceeded their capacity. In the
two runs that were timed, failures began 8 and 10 s into the history, and the change could start only after 13 and 16 s. They ended after 20 and 47 s,
before the second of three restarts; the first, which overlapped the overload, made it worse. The run on one core also had one failed write after 125 s.

Refusing excess load is the documented behavior, so neither the system nor the test was changed. The test can fail again with 6 or more runnable threads per core.
