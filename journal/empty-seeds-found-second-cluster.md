# Three empty seeds founded a second cluster

**Found** by an audit of 0.3.0, and shown on real processes by a model tester of 0.5.0.

**Symptom.** All five nodes stopped, and the three seeds returned first, with empty disks. They created a cluster, and searches returned
no points.

**Cause.** Three empty seeds founded a cluster after 2.5 s without an announcement. No timeout tells a first start from replaced disks.

**Fix.** Only the marker of `coppice init` founds a cluster. `cluster start` writes it too.

**Test.** `IdentityTest.emptySeedsFoundNoClusterUnasked` and `seedsWithReplacedDisksRejoin`.

**Cost.** A deployment with three or more seeds needs `coppice init` once. Existing clusters are unaffected.
