# A restored `init` marker founded a second cluster

**Found** by a model tester of 0.5.0.

**Symptom.** The only seed started on a copy from between `coppice init` and its first start. It created a new cluster beside the two
running members, and answered from it.

**Cause.** `ClusterJoiner` tested the marker before the members' announcements, and did not wait for any.

**Fix.** The first seed listens for 2.5 s with the marker too, and joins a member that announces the same set of seeds. A member with
other seeds is not followed, because the address may have passed from its cluster to a new one on purpose.

**Test.** `IdentityTest.restoredInitMarkerFoundsNoClusterBesideRunningMembers`.

**Cost.** A new cluster starts up to 2.5 s later. To found one on the seeds of another, stop the other's nodes first.

**Limit.** If no such member runs, the copy looks like a first start. The new cluster has another id, so the two never mix, and neither
loses data.
