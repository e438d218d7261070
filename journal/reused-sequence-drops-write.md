# A reused sequence was taken for a retry

**Found** by a model tester of 0.5.0: a caller counted from 1 again under the same `client_id`. Its new points got 200 and were not stored.

**Cause.** Deduplication compared only the client id and the sequence.

**Fix.** A session stores a hash of each request's ids and vectors. A request with another hash gets `INVALID_ARGUMENT`. Shards that have
not seen the sequence apply their part, and the error lists the refused ids.

**Tests.** `LateWriteTest.reusedSequenceWithOtherContentIsRefused`, `SessionTableTest`.

**Cost.** The leader computes SHA-256 of each request. The log and the sessions have 8 more bytes per request, from feature level 3.
