# A new cluster waits if one node is emptied and all others restart at once (open)

**Found** by 3 of 20,000 simulator seeds on 9487f1b7: 12004436, 12015975 and 12016019. Their faults began within 0.3 s of the founding.

**Cause.** A node gets its first [membership lease](evicted-nodes-acknowledge-lost-writes.md) once the directory has answered its report. No node had one,
so the restarted voters waited for the emptied one, which might have evicted them.

**Not fixed.** A lease from the start of a node's first run would be unsafe: the node may have joined through evicted ones, and would vouch for their map.
Only the founder could have one, which does not help if it is the emptied node; that was not built. `coppice recover` is the remedy for such a wait.

**Test.** `KnownWaitTest.recoversAfterOneNodeOfANewClusterIsEmptiedAndBothOthersRestart` is expected to fail, and the simulator reports such seeds as
`RESTARTS_BEFORE_FIRST_LEASE`.
