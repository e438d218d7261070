# `status` described a running, restored node as down or unreachable

**Found** by a model tester, who restored a copy of a single node's data directory.

**Cause.** A replica whose log lacks a committed entry awaits its own node, and got the message for absent nodes.

**Fix.** The status, the node's log and, after a second tester's report, its request errors say that the node runs, but lacks committed writes.

**Test.** `StatusBuilderTest.reportsARestoredNodeAsRunning`, `test_request_error_says_that_the_node_is_running`.

**Cost.** None.
