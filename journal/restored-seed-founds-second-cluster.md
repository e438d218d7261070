# A restored `init` marker founded a second cluster

**Found** by a model tester of 0.5.0.

**Symptom.** The only seed started on a copy from between `coppice init` and its first start. It created a new cluster beside the two
running members, and answered from it.

**Cause.** `ClusterJoiner` tested the marker before the members' announcements, and did not wait for any.

**Fix.** The first seed listens for 2.5 s with the marker too, and joins a member that announces the same set of seeds. A member with
other seeds may belong to a cluster that has given up this address. The marker therefore fixes half of the cluster id, and such a member
is followed if that half matches.

The machine also records a used marker beside its [commit positions](two-old-disks-lose-writes.md). Such a marker founds nothing until
`coppice init` is repeated.

**Test.** `IdentityTest.usedInitMarkerFoundsNoClusterUntilInitIsRepeated`,
`IdentityTest.restoredInitMarkerFoundsNoClusterBesideRunningMembers` and `onlyTheOriginalInitMarkerFollowsMembersWithOtherSeeds`.

**Cost.** A new cluster starts up to 2.5 s later. To found one on the seeds of another, stop the other's nodes first.

**After a reboot** that record is gone, so a marker also names its boot, and founds nothing in another
(`KnownIssuesTest.restoredInitMarkerFoundsNoClusterWhileTheMembersAreDown`). A reboot between `init` and the first start needs a second `init`.

**A new container** lacks the record too, so a marker is void for a node that starts over 10 minutes after `init`, by the boot clock
(`KnownIssuesTest.expiredInitMarkerFoundsNoClusterInANewContainerUntilInitIsRepeated`). A later first start needs a second `init`; waiting for other seeds does not.

**Limit.** If no member runs, a copy in a new container within those 10 minutes looks like a first start, as does a marker of 0.5.0. The new cluster has another id, so the two never
mix, and neither loses data. Binding the marker to the container would break an `init` that runs in its own.
