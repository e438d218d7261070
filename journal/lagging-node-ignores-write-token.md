# A node that had missed the end of an upgrade ignored write tokens

**Found by** a model tester of the [committed feature level](stale-map-enables-fences.md). A node was paused while the last one was upgraded.
Writes with the others' tokens timed out on it, and replaced later writes once it resumed.

**Cause.** A node ignored every token until its own map had the level.

**Fix.** It ignores only the placeholder of a client that has no token. An issued one proves that the level is committed.

**Test.** `HttpWriteOrderTest.issuedTokenIsCheckedBeforeTheNodeLearnsOfTheFeatureLevel`.

**Cost.** Until it learns the level, such a node answers a stale token with 503 instead of 409.
