# Python: a process with its dead ancestor's pid lost acknowledged writes

- **Found by:** A model tester of 0.5.0.
- **Symptom:** A forked worker that got the pid of the client's creator upserted 100 points. The call returned, and none was stored.
- **Cause:** The client detected a fork only by comparing pids, so the worker reused client ids and sequences.
- **Fix:** `ProcessLocal` keys the transport and the writer by pid and by a fork depth that `os.register_at_fork` increments. The pid stays
  in the key because C code can fork without running Python's hooks. Nothing else in the package compares pids.
- **Test:** `test_descendant_with_the_same_pid_gets_its_own_client_id`, which fails without the fix.
- **Cost:** None.
