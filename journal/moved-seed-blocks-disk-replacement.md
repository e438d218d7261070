# After one seed had moved, another could not rejoin with a new disk

**Found** by a model tester. Of three seeds, one had changed its address. Another then started empty, and never joined. 0.5.0 was not affected.

**Cause.** The [seeds' vote](foreign-seed-wins-vote.md) left out empty seeds, so the cluster had one vote of two.

**Fix.** A node also joins without that majority if no seeds disagree, and a member of the seed's cluster has announced the same `--seeds`.

**Failed attempt.** Counting an empty seed for a cluster whose map has its address. A model tester showed that the node then joined another
cluster that had once had that address.

**Test.** `MovedSeedTest`.

**Cost.** None.
