# One unavailable group stopped the purge of all others

**Found by** a tester (a model), first by reading. With one cell lacking its majority, a deleted vector of another collection was still in the WAL of three nodes after 60 s, and `purge` never ended.

**Cause.** `Purger` expired the WAL only after every replica was purged, and retried a failed one forever. An ID shard with an open intent for the lost cell waited without end, and no other replica could start.

**Options.** A deadline that restarts a replica's purge would make it wait for newer work each time, so it might never end beside long handoffs. Waiting replicas therefore keep their state.

**Fix.** Only rewrites are serialized: after a replica has waited for 1 s, the next starts. Once all remaining replicas have failed or waited for 10 s, the WAL and the replaced files are purged, and again when one of them completes.
A replica whose open work lasts 5 s rewrites its segments early, and again afterwards. The node logs the remaining groups. After 60 s of failures, `PurgeReply.isBlocked` makes the command fail with their names.
The same script passes.

**Cost.** One `@Added` component, and further checkpoints of all groups while a replica is stalled. `status` does not show an overdue purge. A halted replica, or one without a majority, keeps its own deleted vectors until its group is repaired.

**Test.** `HandoffPurgeTest.haltedCellDoesNotBlockThePurgeOfOtherGroups`, with and without an open intent. Both fail with the former purger.
