# `recover --yes` did not explain the refusal of a 0.7.0 coordinator

**Found** by a tester (a model). The only output was "tag=0x149c9742 is not a message that this release knows".

**Cause.** That release lacks `ApprovedRecoverRequest`, and `RepairPoller` passed its error on.

**Fix.** The error names the node, its release and the remedy. The general advice to finish the upgrade is not enough here: without a majority, no node becomes ready.
Sending the old request instead would execute a plan that nobody has approved.

**Cost.** None.

**Test.** `OutdatedCoordinatorTest`.
