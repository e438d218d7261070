# `recover` failed while another cluster had a lost node's address

**Found** by a model tester of 0.5.0.
Every run failed with "does not serve requests now". An empty node without a cluster had the same effect.

**Cause.** Such a node redirects requests, as a member does that is still starting and must not be evicted.

**Fix.** `NodeFinder` tells them apart by a ping, which carries the cluster id, and by the node id.

**Test.** `RecoverySourceTest.nodeOfAnotherClusterOrOfNoneCountsAsAbsent`.

**Cost.** None.
