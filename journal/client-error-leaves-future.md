# An `Error` on the Java client's I/O thread left a future unfinished

**Found by** a model tester of 0.5.0, from reading. The same tester noted that the documents did not say whether `close` fails a write with
`WriteException`. It did not, so a caller that handles only that class got no ids.

**Cause.** Only a `RuntimeException` of a request's first task completed its future. Anything else was logged.

**Fix.** Whatever escapes a task fails all unfinished requests with `OUTCOME_UNKNOWN`, as `close` does, and ends their retries. In both
cases a write gets a `WriteException` with all its ids as unknown. A caller that passes its own event loop handles that loop's failures.

**Test.** `CoppiceClientTest`.

**Cost.** Requests that the failure did not concern fail too.
