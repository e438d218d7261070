# Two full-disk tests that depended on timing

Commit ff6e8241 scheduled the write queue's poll after the start of writes instead of before it. Both orders are valid, but two tests failed.
A trace of every log record showed a defect behind each. The queue now has the order of that commit.

## Deletes took the space for elections

`FullDiskTest.logIsTruncatedAlthoughBufferedRowsExceedTheReserve` failed with one of eight other seeds. With all eight, the restart of one node left all three
disks without a free byte. The test passed if the two groups that it reads had written their records before that.

**Causes.**

- A node measured its reserve after it had applied an entry, or on a tick. All three nodes were just above the limit for deletes when one delete reached 32 ID shards.
  Their entries took all that lay below the limit, and no follower ever dropped a delete.
- The space for elections was a sixteenth of the reserve, whatever the number of groups. A restart writes the whole map, and about 260 bytes per group.
  A large map alone exceeds those 4 MiB.

**Fix.** A leader measures its reserve for each delete. All limits for writes are now counted above the space of one restart.
A follower drops deletes when 2 MiB remain.

**Failed attempt.** With that last limit also above the space of a restart, the followers dropped the directory's entries after one, and its voter never recovered.

**Tests.** `FullDiskTest.deletesInManyShardsLeaveSpaceForARestart`, and `LogBackpressureTest.deletesStopBeforeTheSpaceForElections`. With ten seeds,
5,800 to 10,300 bytes of the test's reserve of 128 KiB remain after the restart.

**Cost.** Deletes stop earlier by the size of the map. The space covers one restart for certain, and further ones as far as the 2 to 4 MiB below it last.

## An upsert filled the write memory itself

In case 5 of `FullFollowerTest`, an upsert ended as unknown instead of refused.

**Cause.** A full disk [refuses upserts before insertions](full-disks-refuse-deletes.md), so that the upserts which an ID shard has committed can end. That order held for
one full buffer. With many small ones, the limit of their sum stopped both at once. The ID shard's entry crossed that limit, and the cells then refused its insertions.

**Fix.** At that limit only upserts stop. Insertions stop at 9/8 of it, and proposed ones still at 10/8.

**Test.** `FullFollowerTest.upsertThatFillsTheWriteMemoryIsCompleted`. The failing case had passed with 40 other seeds, because one buffer usually filled first.

**Remaining.** With that test's sizes, one full voter is often demoted before the other refuses upserts. A loss of the third node then stops the groups, with 3 of 6 seeds before the fix
and 4 after. That is the [known case](full-disks-refuse-deletes.md) of a full voter that lacks later upserts, so the test ends before such a loss.
