# An idle Java client lost a cluster whose addresses changed one by one

**Found by** a model, and documented as a limit of 0.5.0.

**Cause.** Only requests refreshed the cluster map. After a rolling change of all addresses, an idle client knew no node.

**Fix.** A timer refreshes the map every 0.3 s per node of the cluster. If all addresses change at once, no known address answers, so only
a name among the seeds can lead to the cluster.

**Test.** `CoppiceClientTest.idleClientFollowsAChangeOfAllAddresses`.

**Cost.** An idle client sends one small request in that interval, and keeps connections open.
