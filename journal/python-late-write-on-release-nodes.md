# Python: with nodes of 0.5.0, a delayed write undid its own client's later one

**Found** by a model tester of the fix for [blocked threads](python-write-blocks-healthy-cells.md).

**Cause.** A thread took a new client id while the usual one was busy, and left the order to the write token, which 0.5.0 ignores.

**Fix.** Nodes issue tokens only once all of them check fences. Until a client has had one, its threads wait for the usual client id.

**Tests.** `test_threads_share_one_client_id_while_the_nodes_issue_no_token`, `HttpWriteOrderTest.tokensAreNeitherIssuedNorCheckedDuringAnUpgrade`.

**Cost.** Until the last node is upgraded, a stuck write blocks other threads as in 0.5.0, but for at most `timeout_s`.
