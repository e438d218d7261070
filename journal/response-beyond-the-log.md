# A response from a diverged follower stopped the leader's node

**Found by** a developer (a model), when another change altered the timing of `RestartRuleTest.divergedGroupsHaltAndTheirNodesKeepRunning`. The leader threw `IndexOutOfBoundsException` while it sent entries.

**Cause.** After old disks were trusted, a term had two leaders. A follower remembers how much it has received in a term, and reported the first leader's index to the second, whose log was shorter.

**Fix.** Such a response proves two leaders, as an append of the same term does. The leader halts its group. Clamping the index would instead have counted the other history's entries as acknowledged.

**Test.** `RaftNodeTest.responseBeyondTheLogOfTheLeaderHalts`.
