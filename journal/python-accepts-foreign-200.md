# Python: any HTTP 200 counted as an acknowledgment

- **Found by:** A model tester of 0.5.0.
- **Symptom:** After another HTTP server had taken a stopped node's address, a third of the acknowledged upserts and deletes had no effect.
- **Cause:** The client sent its cluster id, which only a node checks, and never looked at the one in the response.
- **Fix:** A response without the client's `Coppice-Cluster-Id` is a failure with an unknown outcome, and the request goes to another node.
  The Java client is not affected, because its handshake identifies a node.
- **Test:** `test_other_server_at_the_address_of_a_node_acknowledges_nothing`, which fails without the fix.
- **Cost:** None.
