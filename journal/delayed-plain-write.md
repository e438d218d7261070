# A write that is delayed before a node reads it

The [redirect of writes without a token](http-write-redirect.md) has replaced the timing rules of this entry.

**Found** by a model tester of 0.5.0. A proxy held an HTTP write until its caller had timed out and a later write of the id was
acknowledged. The first write then won: without `client_id` over the same caller's write (`delayed_plain_write`), and with it over
another client's delete (`unknown_write_overwrites`).

**Cause.** The request carried nothing that tells when it was sent.

**Fix.** Every response has `Coppice-Write-Token`. A write that echoes one [is fenced](timed-out-write-overtakes-later-write.md) at the
time of that response, and gets 409 for an id that has been written since. The Python client always sends it. The token is a reading of
a node's monotonic clock; another node asks the issuer for its age, so it works behind a load balancer.

## Without a token no fix exists

Take two runs. In both, write B of an id is acknowledged at time 2, and the bytes of write A reach a node at time 3 on a new connection.

1. A was sent at time 0, its caller gave up at time 1, and a proxy held it.
2. A was sent just before time 3, and its caller waits.

Every node sees the same bytes at the same times, and so acts alike. Run 2 requires that A is applied, or plain `curl` could never
overwrite a point. Run 1 requires that it is not. A `client_id` that B does not share changes nothing, because it is the same in both runs.
Nor does a challenge help: a proxy answers TCP and `100 Continue` itself, and `curl` does not follow a redirect by default. So the request
must hold something that the caller learned from the cluster, or a reading of a clock that both trust. Wall clocks may differ and jump.

**Tests.** `HttpWriteOrderTest`, and `test_late_writes.py`, which holds requests in a proxy: with the token both cases pass, and without it
they are expected failures.

**Cost.** One message to the issuer if another node gets the write. A refusal and a retry if the issuer has restarted or is silent for 1 s.

Checked by a model that did not write it: the argument holds for a request that arrives on a new, open connection.

## A delay that the connection shows

Without a token, a caller counts as waiting only until the first gap of 100 ms in its request (`InputStalls`).
The idle time before a request, since the accept or the previous response, counts only if the caller has closed the connection, for
which the write waits 2 ms. Otherwise two keep-alive clients that take turns on one id would be refused every time.

**Tests.** `HttpWriteOrderTest.callerCountsAsWaitingUntilItsRequestStalled` and the three after it.

**Cost.** A write that stalls, or whose caller half-closes a connection that was idle, gets 503 for the ids that were written meanwhile.

A model tester found three bugs in the first version:

| Symptom | Cause | Fix |
|---|---|---|
| A sequential caller with a pool of connections got 503 for 10 of 10 deletes | The time since the accept counted as a stall, also on an open connection | It counts as idle time, and the test's case for it is inverted. A first request that is held whole, on a connection that stays open, can again replace a later write. |
| A late `POST /v1/points/upsert` restored 6 of 20 deleted ids | Only `PUT` and deletes waited for the end of input | `Route.isWrite` |
| A pipelined upsert that stalled in its body restored 5 of 5 deleted ids | The previous response made the connection idle | Not while a request is queued. |

Three further stalls counted as idle time or were shortened: within a TLS record, within pipelined headers, and before the response to an
earlier request. Reads are now observed before the TLS handler (`SocketInputObserver`), and the decoder assigns each gap to its request.
Only an incomplete record or request makes a gap a stall, so a pooled connection is idle after its handshake. The tests are
`HttpSecurityTest.delayWithinATlsRecordIsAStall`, and `HttpWriteOrderTest.stallInPipelinedHeadersIsNotIdleTime` with the two after it.
