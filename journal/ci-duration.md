# CI ran its slowest tests last, and in sequence

Release 0.8.0 added tests, and `StoredDataIT` had not ended after 15 minutes in two runs of `.ci/run`. All times below are from 16 virtual cores that shared their host, with up to 40% of steal time.

**No hang, and no regression.** Its 19 cases passed in 1,155 s. They start a cluster 29 times in sequence, and a start from stored data took 16 to 20 s with 0.7.0 as with 0.8.0: 5 s for the warm-up of the
scan, 5 s until the directory serves, and the starts of the JVMs. Forks share only whole classes, so the other two were idle at the end.

**The order was the larger cost.** Maven starts a module after the tests of all its dependencies. The integration tests therefore began 7 minutes after the build, and a failed unit test hid their results.

**Changes.**

- The cases of `StoredDataIT` are in three classes. None has changed.
- The models are checked during the build.
- After one build, the unit, integration and Python tests run side by side. The profile `prebuilt` keeps the two Maven runs from writing classes.
- The integration and Python tests each run 3 clusters at a time on 32 cores, where they ran 3 and 2. The Python files took 2,840 s in all and the longest 591 s, so whole files still balance.

**Result.** With 3 clusters each, on those 16 cores and for the last minutes on 8, the integration tests took 24 minutes and the Python tests 20, down from 25. The unit tests took longest.
An idle machine with 32 cores has not been measured.

**Why not more clusters.** The unit tests would still end last, and two tests need spare CPU. Each failed in one of two runs, at a load average of 60 to 80 on the 16 cores. Both are unchanged.

- `WriteFloodIT`: a write ended as `OUTCOME_UNKNOWN` at its deadline, where the test accepts only `OVERLOADED`.
- `test_rolling_restart_to_new_addresses_fails_no_request`: the cluster reported `OVERLOADED` before its first node stopped, and a node took 28 s to restart.
