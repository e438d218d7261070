# A write with its own `WriteCaller` replaced a later one of its client

**Found** by a model tester of the [order of asynchronous writes](derived-future-timeout.md).

**Cause.** `BoundedCaller` did not forward `mayStopWaitingUndetected`. **Fix.** It now forwards every method.

**Test.** `OverlappingWritesTest.boundedCallerKeepsTheOrderOfItsCaller`. **Cost.** None.
