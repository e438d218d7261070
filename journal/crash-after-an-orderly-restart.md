# A node that crashed soon after an orderly restart was demoted late

**Found** by a tester (a model), and listed as a known issue of 0.7.0. The leaders waited 30 s from the SIGTERM, although the node had started and crashed since. Another voter's reboot in that time made the groups wait.

**Cause.** Nothing ended the period that a `StopNotice` begins.

**Fix.** It ends once a new run of the node has sent a Raft batch, and has then been silent for 6 s. Ending it at that first batch would let one group's message demote the node in all groups in which it has yet to answer.
A notice at each start would have needed a new message. Only the time of a demotion changes, and the restart rule does not.

**Cost.** One map lookup per Raft batch.

**Test.** `OrderlyRestartTest.restartedNodeThatCrashesIsDemotedWithoutTheDelayOfItsStop`.
