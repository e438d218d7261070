# The restart of a full follower stopped searches

**Found by** a model tester, in 6 of 11 runs. Both followers of a cell had full disks and write buffers, and one restarted. Searches failed
until the leader restarted too.

**Cause.** The restarted node reported no stall for 5 s, so the leader demoted the other follower. Reads then needed the restarted one,
whose recovery point followed commands that it dropped.

**Fix.** An active voter [stores such commands](full-disks-refuse-deletes.md), and reports a full buffer on a full disk at once. A demotion
for a stalled disk counts only voters that have caught up. A group that takes no upserts anyway promotes a full voter again.

**Tests.** `FullDiskTest.readsSurviveTheRestartOfAFollowerThatCannotFlush` and `newLeaderServesAfterAFullFollowerHasMissedDeletes`.

**Cost.** Such a demotion waits while another voter catches up.
