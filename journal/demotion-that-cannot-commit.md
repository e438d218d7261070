# A demotion that could not commit blocked a healthy majority (open)

Found by a model tester. The disk of A hung, and that of B 1 s later. After A's worked again, A and C took no writes. The same followed
if A was killed and restarted.

**Cause.** B still answered and had reported no stall, so the leader appended A's demotion. That needs B, and cannot be withdrawn.

**Attempt.** `VoterMonitor` first appended an empty entry, and proposed the demotion once a majority without that voter had synced it. That
fixed both cases, but `CatchUpTest.downloadOutlastsASyncThatExceedsTheIdleTimeout` and
`ReturnedDiskTest.returnedNodeThatLeadsTheDirectoryAdmitsItself` then failed for an unknown reason, so it was withdrawn.

**Tests,** expected to fail. `StalledDiskTest.writesResumeWhen*`, and `statusReportsAGroupWhoseDemotionCannotCommit`: `status` does not list
the group as unavailable, because the map has only committed configurations.
