# A returned node was ready while the map listed it as replaced

**Found by** a model tester, as a variant of the [returned disk](returned-disk-blocks-two-voter-groups.md). With one voter demoted, a node
returned after one start without its disk. A restart of the other voter at its first readiness stopped every group.

**Cause.** The groups took the node back before the directory did, which waits until the interim node is down. `/readyz` ignored that.
The node then led the directory, but a replaced node has no address, so not even its own report arrived.

**Fix.** A node is not ready while its record is `REPLACED`, and the directory's leader admits its own node without a report.

**Tests.** `ReturnedDiskTest.returnedNodeIsNotRecoveredWhileItIsListedAsReplaced` and `returnedNodeThatLeadsTheDirectoryAdmitsItself`.
**Cost.** Such a node is ready only after the directory has marked the interim node as down.

**The second test hung at 5 of 40 seeds.** It waited until the returned node was an active voter in that node's own map, which could still be the
map from before its replacement. It then restarted the only running voter of two, which is a known wait (`KnownWaitTest`). It now reads the
other node's map, and passes at all 40. The nodes did not change.
