# Python: a paused node failed calls for 30 s after a rolling restart

**Found** by a model tester of the fix for [paused nodes](python-paused-nodes.md).

**Cause.** The client left a silent node only for one that had not failed in the last 30 s.

**Fix.** Any other node of the cluster will do.

**Test.** `test_request_leaves_a_paused_node_for_one_that_has_failed_recently`.

**Cost.** None.
