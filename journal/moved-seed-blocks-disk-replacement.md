# After one seed had moved, another could not rejoin with a new disk

**Found** by a model tester. Of three seeds, one had changed its address. Another then started empty, and never joined. 0.5.0 was not affected.

**Cause.** The [seeds' vote](foreign-seed-wins-vote.md) left out empty seeds, so the cluster had one vote of two.

**Fix.** An empty seed counts for a cluster whose map has its address, as a silent one does.

**Test.** `MovedSeedTest`.

**Cost.** None.
