# The last seed did not join with a new disk

**Found** by a tester (a model), and listed as a known issue of 0.7.0. With the other seeds removed, the node waited for them, although the members kept announcing themselves to it.

**Cause.** An empty node took the map of an announcing member only if it was the first seed, and all seeds had answered that they are empty.

**Fix.** While a seed is unreachable, the node also fetches the map of a member with the same `--seeds`, and applies the vote that a seed's map gets: more than half of the other seeds must be in that cluster, and a silent
one counts if the map has its address. Joining any announcing member was rejected, because the silent seeds may belong to a second cluster.

**Cost.** None for a running node.

**Tests.** `IdentityTest.lastSeedWithAReplacedDiskRejoins`, which was an expected failure, and `.emptySeedIgnoresAMemberWhoseMapLacksTheOtherSeeds`.
