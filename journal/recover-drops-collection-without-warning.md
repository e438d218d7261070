# `recover` called the loss of a collection lossless

**Found** by a tester (a model). Three of five nodes were cut off, created a collection, an alias and a field, and were then lost.
`recover --yes` reported no risk, and all three were gone.

**Cause.** The plan counted only cells and ID shards, although the directory has held user data since it has collections. The new directory
also got only the nodes' maps, which can be behind a remaining replica of the old one.

**Fix.** A node adds what its replica of the directory has applied to its map. The rebuild is lossless only if the present voters have every commit, or all voters
are present, and no log has an unapplied change of a collection. Otherwise the plan names the risk.

**Rejected.** Trusting a node that had contact with the leader until the loss. No node can know when the loss was: the others may have gone on without it.

**Cost.** Most rebuilds of the directory need `--accept-data-loss`. Five tests expected no risk there, and now expect exactly this one. In the simulator it permits no loss of a point.

## Where `recover` still needs no flag

The fix first removed "without flags" from two rows of the guarantees. Both hold, and are back. A waiting new cell leaves the directory available
(`KnownWaitTest.recoveryRebuildsAWaitingNewCellWithoutFlags`). A running one of two active voters has every commit, the directory's too (`LiveMajorityTest.recoveryFromARunningActiveVoterNeedsNoConsent`).

The tests that gained the flag have a directory whose absent or rebooted voters are a majority of its active ones. No present node can prove that those have changed nothing:

| Test | The run with the same plan, in which a collection is lost |
|---|---|
| `LiveMajorityTest.recoveryFromARunningActiveVoterRebuildsWaitingGroupsToo` | The directory has not demoted the third node. That node and the second create a collection while the first is cut off, and the third reboots on an old disk. `runningActiveVoterCannotRuleOutAChangeOfTheCatalog` runs this. |
| `RepairIntentTest` | The lost nodes are a majority of the directory, as in the symptom above |
| `RepairScripts` | It passes the flag only after a plan has named that risk, which permits no loss of a point |

Release 0.7.0 needed no flag there only because it did not report this loss.

**Test.** `RepairRiskTest.lostDirectoryIsARiskAndItsCollectionIdsAreNotReused`.

**Checked** by a reviewer (a model), by reading. The argument for the flag holds. The test loses a real collection, but does not assert that the two runs have the same plan.
