# A refused `cluster start --nodes 2` left the single node stopped

**Found** by a tester (a model). The second node's port was in use. The command failed, and the first node no longer ran.

**Cause.** A [standalone node](old-sole-voter-rolls-back-cluster.md) must restart to grow, and the command stopped it before it checked the ports.

**Fix.** It checks the ports of the new nodes first. That has no cost.

**Test.** `test_cluster_start_grows_a_single_node` in `python/tests/test_membership.py`.
