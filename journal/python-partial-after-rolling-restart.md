# Python: an isolated node's partial results were accepted after a rolling restart

**Found** by a model tester. Two of three nodes restarted, and the third was then cut off. For up to 30 s, every search with `allow_partial` returned no neighbor.

**Cause.** The [second node](python-partial-from-isolated-node.md) was chosen only among those without a recent failure.

**Fix.** If there is none, the client asks the node whose failure is the oldest, provided that it answers a probe. The choice of a first node, and
the liveness check, already had such a fallback.

**Test.** `test_partial_result_is_replaced_although_the_other_nodes_failed_recently`.

**Cost.** While all other nodes are silent, a partial result takes 0.5 s longer.
