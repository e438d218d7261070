# A node with other credentials at a lost node's address blocked `recover`

**Found** by a tester (a model). `recover` refused to evict a lost node, because a node of another cluster, with its own CA, had its address. This bug is open.

**Cause.** The check for paused nodes takes every listener without a reply as one, also after a failed TLS handshake.

**Options.**

1. Exempt a listener whose certificate has an unknown CA, or that uses another protocol. This was implemented and reverted, because an unknown CA does not prove another cluster.
   A tester (a model) kept one of three nodes down during a rotation of the CA, and ran `recover` on it with the old `ca.pem`. The command evicted the two running nodes, and both sides
   served. Of three acknowledged ids, the recovered node found one.
2. Let every listener that does not identify itself block the eviction. A foreign program then delays the repair until the operator acts, but no write is lost.

**Decision.** Option 2. The refusal tells the operator to stop the other program or to block its address.

**Tests.** `ForeignPeerTest.listenerWithAnUntrustedAuthorityPreventsTheEviction` covers the unknown CA. `httpServerDoesNotPreventTheEviction` is the expected failure.
