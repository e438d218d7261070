# A write over a slow link never succeeded while another client updated its id

**Found** by a model tester. One client wrote an id every 100 ms. A Python upsert of that id failed with `STALE_WRITE_TOKEN` after 30 s: among
40,000 rows at 20 Mbit/s, or alone at a round-trip time of 400 ms. 0.5.0 had no tokens and passed. In the simulator the Java client starved too.

**Cause.** A stale write kept its turn for a fixed 300 ms. A slower retry found the other writer admitted, and its new token stale.
The Python client also uploaded the whole batch for one pending id.

**Fix.**

- If a retry misses its reservation, the shard measures the time that it took. The request's next reservation lasts twice that, at most 3 s.
  Reservations only order admissions; the check of the fence is unchanged.
- After a 409 that took over 300 ms, the Python client sends only the pending ids, under the next sequence. That requires that they are at most
  half of the body, and that every attempt certainly refused each of them, so none can be applied twice. A fast attempt is repeated
  unchanged, because the reservation belongs to its sequence.

**Tests.** `SlowWriterTest`, `test_slow_stale_batch_is_reduced_to_its_certainly_refused_ids`.

**Cost.** The other writers of the id wait for up to 3 s per attempt of the slow one, also if it has given up. The margin for clock drift
can make one more attempt stale, so they can wait for two. After 2 s they get `OVERLOADED`, which both clients retry. A shard's leader keeps two
more maps of at most 256 requests.

**Still open.** A retry that takes 3 s or more starves, unless the Python client can reduce it: `callerWhoseUploadTakesFourSecondsIsAdmitted`.
A limit of 5 s was rejected, because two such reservations block the other writers for 10 s. A complete fix
needs a token that is issued after the upload, which is a change of the protocol.

## Open regression: four slow writers fail a fast client's writes

**Found** by a model tester on three real nodes. HTTP callers write one id and retry a 409 after a delay. A Java client with default timeouts
starts ten writes of that id per second. They fail with `UNAVAILABLE`; no answer is wrong, and other ids are unaffected.

| Slow writers | Retry delay | Failed Java writes of 250 |
|---|---|---|
| 1 to 3 | 1.3 s | 0 |
| 4 | 1.3 s | 156 and 127 in two runs |
| 4 | 0.4 s | 148 |
| 12 | 0.4 s | 174 |
| 4 or 12 | none | 0 |

Before the fix no Java write failed, but no slow writer succeeded.

**Cause** (from the code; not traced). The reservations of an id queue up, and each admission makes the others stale again, so their waits add up.
Above 2 s each Java attempt gets `OVERLOADED`. Its retry waits for the client's later write (`OrderedShardWrite`), which gets `OVERLOADED` too.

**Untried fix.** Bound the total wait behind absent retries of one id below 2 s.

**The fix above is kept,** because the old bug needed only one slow writer, and this one needed four.

**No test.** In the simulator, 4 to 12 slow writers with retry delays of 0.4 to 1.6 s failed none of 250 writes. The reason is unknown.
