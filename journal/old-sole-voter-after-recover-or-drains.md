# An old copy from after `recover` or drains split the cluster

**Found** by a model tester of 0.5.0. The symptom, cause, fix and cost are those of
[the old sole voter](old-sole-voter-rolls-back-cluster.md).

One more cause applied after `recover`: the node skipped the addresses of evicted nodes, where their successors run. It now asks them.
It ignores a map that lacks one of its own evictions, because that comes from the other side of the recovery.

**Test.** `SoleVoterTest.copyFromAfterARecoveryNeverLeads`.
