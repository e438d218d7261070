# A leader with a full disk always chose another full voter as its successor

Found by a model tester. With two full disks of five, some ID shards refused every upsert, although three voters had free space.

**Cause.** The successor was the voter with the highest match index, and in a tie always the first. A node on its reserve responds but ignores
`TimeoutNow`, so each attempt failed in the same way.

**Fix.** The leader counts the transfers that timed out per voter and term, and prefers the lowest count. Transfers for a stall, a shutdown
and a membership change use the same choice.

**Test.** `FullDiskTest.leadershipReachesAVoterWithFreeSpace`.

**Cost.** None new. Each full voter that is tried still delays the shard's upserts by about 2.4 s.
