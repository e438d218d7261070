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

**Limit.** If no member runs and the machine has rebooted, the copy looks like a first start. The new cluster has another id, so the two never mix, and neither
loses data.

Checked by a model that did not write it: the limit holds after a reboot, because the disk, the seeds and their silence equal those of a first start.
