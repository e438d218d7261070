# CI ran its slowest tests last, and in sequence

Release 0.8.0 added tests, and `StoredDataIT` had not ended after 15 minutes in two runs of `.ci/run`. All times below are from 16 virtual cores that shared their host, with up to 40% of steal time.

**No hang, and no regression.** Its 19 cases passed in 1,155 s. They start a cluster 29 times in sequence, and a start from stored data took 16 to 20 s with 0.7.0 as with 0.8.0: 5 s for the warm-up of the
scan, 5 s until the directory serves, and the starts of the JVMs. Forks share only whole classes, so the other two were idle at the end.

**The order was the larger cost.** Maven starts a module after the tests of all its dependencies. The integration tests therefore began 7 minutes after the build, and a failed unit test hid their results.

**Changes.**

- The cases of `StoredDataIT` are in three classes. None has changed.
- The models are checked during the build.
- After one build, the unit, integration and Python tests run side by side. The profile `prebuilt` keeps the two Maven runs from writing classes.
- The integration and Python tests each run one cluster per 8 cores: 4 and 4 on 32 cores, where they ran 3 and 2. The Python files took 2,840 s in all and the longest 591 s, so whole files still balance.

**Why not more clusters.** The fault tests have time limits. With a load average of 80 on the 16 cores, `WriteFloodIT` failed once: a write ended as `OUTCOME_UNKNOWN` at its deadline, where the test
accepts only `OVERLOADED`. That is a correct result on a starved node, and the test is unchanged.
