# `recover` failed while another cluster had a lost node's address

**Found** by a model tester of 0.5.0.
Every run failed with "does not serve requests now". An empty node without a cluster had the same effect.

**Cause.** Such a node redirects requests, as a member does that is still starting and must not be evicted.

**Fix.** `NodeFinder` tells them apart by a ping, which carries the cluster id, and by the node id. It repeats that ping, because the node's reply to a concurrent request ends it
without an answer. The test showed that only after other changes had shifted its timing.

**Test.** `RepairSourceTest.nodeOfAnotherClusterOrOfNoneCountsAsAbsent`.

**Cost.** None.
