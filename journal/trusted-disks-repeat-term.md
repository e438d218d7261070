# A returning node exited after `recover --trust-disks` on restored disks

**Found** by a model that reviewed [the limits of 0.5.0](known-bugs-of-0.5.0.md), in the simulator.

**Symptom.** Two restored disks were trusted. The third node returned with the lost history, and exited at each start with "an id has two open intents".

**Cause.** The restored voters elected a leader in a term that the lost history had used. Log matching then took the entries of both for the same.

**Fix.** A replica that `recover` trusts raises its term by a random number from 2^20 to 2^21 (`RaftNode.trustRestoredDisk`). It is stored before the
replica votes, so it holds for any candidate and after a restart. Raising a term is always safe in Raft. The returning node now sees
the conflict, and halts the group.

**Rejected.** Random terms in the trusted replica's own elections, as with the setting: another candidate could still get its vote in the next term.

**Test.** `RepeatedTermTest.nodeOfAnotherHistoryKeepsRunningAfterRecoverHasTrustedRestoredDisks`.

**Cost.** At most one more election. A group has [1,000 times 2^32 terms](random-terms-look-like-a-rebuild.md), which last for 2 million such jumps. Nodes of 0.5.0 skip no terms. Two
recoveries from the same copies draw the same term with a probability of about 10^-6 per election.
