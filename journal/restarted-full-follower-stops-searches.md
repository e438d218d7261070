# The restart of a full follower stops searches (open)

**Found by** a model tester, in 6 of 11 runs. Both followers of a cell had full disks and write buffers, and one restarted. Searches failed
until the leader restarted too.

**Likely cause.** The restarted node reports no stall for 5 s, so the leader demotes the other follower. Reads then need the restarted one,
whose recovery point follows commands that `LogBackpressure` drops.

**Not tried.** Counting only recovered voters in `VoterMonitor.hasWorkingQuorumWithout`.

**Test.** `FullDiskTest.readsSurviveTheRestartOfAFollowerThatCannotFlush`, expected to fail. It restarts both followers in turn and shows the symptom.
