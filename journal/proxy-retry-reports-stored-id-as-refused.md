# Behind a proxy, stored ids were reported as refused

**Found** by a model tester, with the defaults of nginx: after two nodes were killed, 96 of the 160 ids in `refused_ids` were stored.

**Cause.** HTTP allows a proxy to repeat a `PUT`. The first node stored the write and died, and the second refused its copy without reaching
the ID shard. The caller never saw the unanswered attempt.

**Fix.** `POST /v1/points/upsert` takes the same body, and a proxy must not repeat it (RFC 9110, 9.2.2). The Python client uses it once
all nodes are upgraded. Deletes were already a `POST`. A removed node of 0.5.0 rejects the path, as a model tester found, so the client then tries another.

A `PUT` reports an unknown outcome instead of a refusal wherever something indicates an earlier copy:

- A proxy has forwarded it (`ProxyDetector`): it has a forwarding header, or its `Host` is not the node. nginx adds no header by default,
  but sends the name of its upstream group.
- Its token is stale, which the earlier copy or the loss of its node causes.

| Rejected | Reason |
|---|---|
| Every refusal of a `PUT` is unknown | A write to a cell without a majority must be refused, and `PUT` is the only upsert of 0.5.0's callers |
| The ID shard recognizes a copy by its token and content, or by the stored row | In both of the tester's cases the refusing node reached no shard. The first copy can also arrive after the refusal. |

**What remains.** A proxy that sets `Host` to each node's own address and adds no header, or an HTTP library that repeats a `PUT` itself. Take
two runs in which a node that reaches no other gets the same bytes on a new connection. In one, they are the caller's only attempt, and must
be refused. In the other, another node has stored a copy. The node acts alike in both. Also, 413 and 421 precede the body and so list no ids,
and a node of 0.5.0 refuses as before.

**Tests.** `test_upsert_uses_a_method_that_proxies_do_not_repeat`, `test_repeated_put_does_not_list_a_stored_id_as_refused`, and
`HttpWriteOrderTest.refusalOfAProxiedPutIsAnUnknownOutcome` with the two after it. `putThatAnUndetectableProxyRepeatsIsNotRefused` is expected to fail.

**Cost.** A second path for one operation. A `PUT` through a DNS alias or a mapped port counts as proxied.
