# Open: a direct `PUT` with a stale token is unknown instead of refused

**Found by** a model tester. Two of three nodes were killed, one of which had issued the caller's token. A `PUT` to the third, without a proxy,
got 504 with `unknown_ids`, although a write without a majority must be refused. No data is lost.

**Cause.** [A stale token counts as evidence of an earlier copy](proxy-retry-reports-stored-id-as-refused.md).

**Why it is open.** The node gets the same bytes if a dead node has stored the write, and an HTTP library or an undetectable proxy repeats it.
It reaches no ID shard that could tell the two apart. A refusal would then list a stored id as not applied, which is worse.

**Workaround.** `POST /v1/points/upsert`, which the Python client uses, is refused.

**Test.** `HttpWriteOrderTest.directPutWithAStaleTokenIsRefused` is expected to fail.
