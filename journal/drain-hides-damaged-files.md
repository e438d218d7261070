# `drain` was silent about damaged files that keep points

**Found** by a tester (a model). A drained node kept a `*.dropped` file, and `drain` did not say that its disk needs erasing.

**Cause.** The purge of `drain` keeps the damaged files, which may be the last copy of some points, but its reply did not mention them.

**Fix.** The reply has `hasDamagedFiles`, and `drain` then prints its warning.

**Cost.** None: the purge already looked for these files.

**Test.** `HandoffPurgeTest.statusShowsAPurgeThatADamagedFileOrAHaltedCellKeepsIncomplete`.
