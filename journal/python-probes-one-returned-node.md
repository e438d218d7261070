# Python: a partial result was accepted although a second node had returned

**Found** by a model, reading [an earlier fix](python-partial-after-rolling-restart.md).

**Cause.** If all other nodes had failed in the last 30 s, the client probed only the one with the oldest failure. While that one was still
down, an isolated node's partial result was returned, although a third node could give a complete one.

**Fix.** It probes all of them, 64 at a time, and starts no further probe once one has answered.

**Test.** `test_partial_result_is_replaced_although_the_node_with_the_oldest_failure_is_silent`.

**Cost.** In that state, a partial result takes one probe per node, and waits for the slowest that has started.
