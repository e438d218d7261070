# `recover` called the loss of a collection lossless

**Found** by a tester (a model). Three of five nodes were cut off, created a collection, an alias and a field, and were then lost.
`recover --yes` reported no risk, and all three were gone.

**Cause.** The plan counted only cells and ID shards, although the directory has held user data since it has collections. The new directory
also got only the nodes' maps, which can be behind a remaining replica of the old one.

**Fix.** A node adds what its replica of the directory has applied to its map. The rebuild is lossless only if the present voters have every commit, or all voters
are present, and no log has an unapplied change of a collection. Otherwise the plan names the risk.

**Rejected.** Trusting a node that had contact with the leader until the loss. No node can know when the loss was: the others may have gone on without it.

**Cost.** Most rebuilds of the directory need `--accept-data-loss`. Five tests expected no risk there, and now expect exactly this one. In the simulator it permits no loss of a point.

**Test.** `RepairRiskTest.lostDirectoryIsARiskAndItsCollectionIdsAreNotReused`.
