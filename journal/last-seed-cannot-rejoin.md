# The last seed cannot rejoin with a new disk (open)

**Found** by a model tester of b719639a; also in 0.5.0. Of the seeds A, B and C, A and B were removed. C started empty, and waited for them,
although the other members announced themselves to it.

**Cause.** An empty node follows an announcement only once every seed has answered that it has no cluster.

**Why it stays.** Following it while seeds are silent was considered, and not built. A new cluster can have been founded on the same seeds while the
former members were silent, C emptied again, and A and B be briefly unreachable. C cannot tell that from their removal, and would join the former cluster, whose members keep calling the same seeds.
Clients that list C would then meet two clusters. The log names the awaited seeds, and adding a member to `--seeds` should end the wait, which no test checks.
A second model found this a valid trade-off, not a proof that no fix exists.

**Test.** The expected failure `IdentityTest.lastSeedWithAReplacedDiskRejoins`.

**An attempt, which is undone.** The node fetched the map of an announcing member, and counted a silent seed for that cluster if the map had its address. A tester (a model) then ran the case above on real processes:
within 4 s the seed joined the dead former cluster of a leftover node, and stayed there. Requiring a live directory, or drained seeds, would still admit a former cluster that runs. A wait is the smaller harm.
