# A damaged replica was taken for the only one

Found by a model tester of 0.5.0. After a cluster had grown from one node to two, a restart with a damaged segment removed the member for
good, and the group stopped until `recover`.

**Cause.** The start read the membership of the replica's last checkpoint, without the configuration entries after it. A learner of a group
with one voter also counted as the only copy.

**Fix.** A replica is the only copy if the latest configuration in its log has no voter but itself. It has no cost.

**Test.** `GrownClusterDamageTest`.
