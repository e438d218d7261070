# Python: writes failed with `STALE_WRITE_TOKEN` on healthy groups

**Found** by two model testers of the [write token](delayed-plain-write.md); 0.5.0 had none of it.

| Trigger | Effect | Cause |
|---|---|---|
| Two of five nodes were cut off | A quarter of the clients had no write acknowledged | Each retry took a token to the other side, which could not ask its issuer |
| Eight writers of one id, or one after an outage of 2 s | Writes failed after 29 s; 255 writes in 40 s instead of 4,007 | The backoff outlasted the token and the writer's turn |

**Fix.** After 409 the client repeats the write at once, on the same node, with that response's token. It keeps no token of a response with
a server error. A node that is cut off issues none, and answers 503, which also helps callers behind a load balancer. The eight writers then
completed 4,367 writes.

A caller without a token keeps no turn any more. The Python client of 0.5.0 backs off, so its turn only stalled the other writers.

**Tests.** `test_stale_token_is_renewed_without_a_backoff`, `HttpWriteOrderTest.isolatedNodeIssuesNoTokenAndAsksForNoRetryWithOne`.

**Cost.** None.
