# Java: a divided write lost its outcome after a failed part

**Found by** a model tester of the fix for [large writes](write-stops-at-lost-cell.md), which caused it. With a lost cell, the write failed
with `OUTCOME_UNKNOWN` and no ids, while its next part was under way.

**Cause.** `whenComplete` passed the part's failure on to the handler for defects. The tests' requests completed at once, so that the real
result came first.

**Fix.** `handle` consumes the failure.

**Test.** `DividedWriteTest.waitsForTheRequestsAfterAFailedOne`. **Cost.** None.
