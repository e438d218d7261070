# Behind a proxy, stored ids were reported as refused

**Found** by a model tester, with the defaults of nginx: after two nodes were killed, 96 of the 160 ids in `refused_ids` were stored.

**Cause.** HTTP allows a proxy to repeat a `PUT`. The first node stored the write and died, and the second refused its copy without reaching
the ID shard. The caller never saw the unanswered attempt.

**Fix.** `POST /v1/points/upsert` takes the same body, and a proxy must not repeat it (RFC 9110, 9.2.2). The Python client uses it once
all nodes are upgraded. Deletes were already a `POST`. A removed node of 0.5.0 rejects the path, as a model tester found, so the client then tries another.

**What remains.** A repeated `PUT` is identical to a first one, and an isolated node cannot learn of the other copy. It could only report
every refusal as an unknown outcome, which breaks the promised refusal for all callers without a proxy. Not tried: doing so only for requests with
a `Via` or `Forwarded` header, and letting a shard recognize a copy without `client_id` by its token and content, which is the case of the test.

**Tests.** `test_upsert_uses_a_method_that_proxies_do_not_repeat`. `test_repeated_put_does_not_list_a_stored_id_as_refused` is expected to fail.

**Cost.** A second path for one operation.
