# An empty node of 0.5.0 made `recover` demand `--trust-disks`

**Found** by a model tester in the code, and shown in the simulator: during an upgrade, the demoted voter was emptied and the others restarted.

**Cause.** `SkipDemotedVoterCheck` went to all present nodes, so all had to be upgraded.

**Fix.** It goes only to upgraded nodes, and only the nodes with a replica of the group must be upgraded.

**Test.** `DemotedVoterTest.recoveryResumesVotersBesideAnEmptyNodeOfAnEarlierRelease`.

**Cost.** None.
