# A demotion that could not commit blocked a healthy majority

Found by a model tester. The disk of A hung, and that of B 1 s later. After A's worked again, A and C took no writes. The same followed
if A was killed and restarted.

**Cause.** B still answered and had reported no stall, so the leader appended A's demotion. That needs B, and cannot be withdrawn.

**Fix.** `VoterMonitor` first appends an empty entry (`SyncProbe`). It proposes the demotion in the flush in which that entry is committed and
a majority of the remaining voters has synced it. A leader that depends on an erased voter cannot append one, and demotes as before. Raft's
rules are unchanged: the leader only proposes later, or not at all.

**Tests.** `StalledDiskTest.writesResumeWhen*`.

**Cost.** One more entry and sync per demotion.

**Failed attempt.** An earlier version was withdrawn because `CatchUpTest.downloadOutlastsASyncThatExceedsTheIdleTimeout` and
`ReturnedDiskTest.returnedNodeThatLeadsTheDirectoryAdmitsItself` failed with it. It is lost, so the reason is unknown. Both pass with this one.

**Open.** A disk can still stall between its syncs of the two entries. Writes then wait for it, and `status` does not list the group as
unavailable, because the map has only committed configurations: `statusReportsAGroupWhoseDemotionCannotCommit` is expected to fail. The planner's
removal of a voter has no probe; it follows the promotion of the replacement.

**A changed scenario.** `SimulationTest` requires that some seed of `LOST_ACTIVE_VOTER` rebuilds a cell and an ID shard. Its victim mostly returned before
its membership lease expired, so only 2 of 94 seeds did that before this fix, and none of 100 with it. In half of the runs the victim now stays away for
40 s longer, and 7 of 45 seeds rebuild both.
