# A waiting group named a running node instead of the lost one

**Found** by a model, with simulation seed 12018015 on e2652aa8.

**Cause.** Two restarted voters waited for the map of a demoted one, and one of the two then lost its disk. Only an election's quorum updates that
wait, so the replica went on naming the demoted node, also after it had returned.

**Fix.** That wait is reported only while Raft itself awaits no voter.

**Test.** `DemotedVoterTest.waitNamesAnActiveVoterThatHasSinceLostItsDisk`.

**Cost.** None.
