# A leadership transfer stopped reads while most disks were stalled

Found by a model tester. With two hung disks of three, or three slow ones, 29 to 42% of the reads failed.

**Cause.** The first node to detect its stall transferred its leaderships. In an idle group that required no sync, so the leader was deposed
although no majority could store a vote. The planner did the same whenever a slow disk left the stalled state.

**Fix.** A stalled leader first appends an empty entry, so the transfer times out unless the successor and a majority sync it. The planner's
transfers do so for 60 s after a voter has reported a stall. A leader that stops or leaves the group transfers as before.

**Test.** `StalledDiskTest.readsContinueWhileTwoDisksAreStalled`.

**Cost.** One entry per attempt. A stalled node may keep a leadership while the others' syncs exceed the election timeout.

**Open.** A transfer for another reason, before any stall is reported, can still stop a group's reads until a majority of disks works:
`ElectionTest.transferKeepsReadsWhileAMajorityHasUndetectedStalls`. With the entry also before a stop and before every balancing transfer, five
simulation tests with fixed seeds changed their results. That was not analyzed, and the attempt was withdrawn.
