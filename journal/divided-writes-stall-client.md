# Concurrent divided writes stalled the Java client

**Found** by a model tester of the [order of asynchronous writes](derived-future-timeout.md), which caused it. 100 deletes of 20,000 ids all failed, and
blocked a get for 212 s.

**Cause.** The end of each divided call looked up every tracked id in every open call, on the I/O thread.

**Fix.** `OverlappingWrites` counts the divided rows per id, and visits only the ending call's ids.

**Test.** `OverlappingWritesTest`. **Cost.** A copy of a divided call's ids.
