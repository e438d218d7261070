# A center of the routing tree was a copy of a deleted vector

**Found** by a tester (a model). After 200 copies of a vector were deleted and purged, the WAL and every client's map still had its bytes.

**Cause.** A center is a mean of sampled vectors. The mean of a cluster of duplicates, or of a k-means part with one member, is that vector. Centers are immutable, so `purge` keeps them.

**Options**, by reasoning.

| Option | Verdict |
|---|---|
| Add noise to every center or sampled vector | Changes every tree and its speed, and makes duplicates look separable |
| Round the center, or move it by one ulp | The vector stays readable |
| Move centers when the plan is complete | Breaks the invariants of cover nodes |
| Offset only a center that is a copy (chosen) | Other plans keep their centers and their random draws |

**Fix.** `CenterOffsets` moves such a center in a pseudorandom direction, by 5 to 20% of the distance to the nearest other sampled vector. A ball grows by the upper end of that range, so its radius does not reveal the offset.
It applies to the balls and bisectors of clusters, k-means centers and cutting balls. A group of mostly one vector gets no parent ball.

**Cost.** One pass over up to 4,096 sampled vectors for each such center. The ball of duplicates has a radius above 0, so it can also capture later points nearby. Search speed was not measured.

**Limits.** A center still tells roughly where a cluster was. The offset is lost in rounding if another vector is only a few ulps away, and is 0 for a sample of only zero vectors.

With a partition key, the center of a cluster of distinct vectors at one location has that location. A meter is 4,400 √dimension units of the routing space, so an offset that hides a location would make the ball far larger than the cluster, and end all pruning by vector within a key. That case stays open.

**Tests.** `TreeCenterTest.isolatedVectorIsNoCenter` and `.duplicatedVectorIsNoCenter`, and `test_no_center_keeps_a_deleted_vector_that_was_duplicated`.
