# Diverged writes were not kept if nodes had joined behind the partition

**Found** by a model tester, after the fixes for [recovery during a partition](recover-during-partition.md) and for
[unknown nodes](recover-misses-unknown-nodes.md).

**Symptom.** One of three nodes was cut off and recovered, while two nodes joined the others, which acknowledged 1,000 points. When the partition
ended, no node kept them or reported `DIVERGED_DATA`. The new nodes stayed members, and once brought five cells of the old history along. With
three new nodes, two clusters went on.

**Cause.** Only voters that were evicted by name counted towards a diverged majority. A node that had not restarted since it joined was exempt
from the recovery's member list, and nothing sent it that list.

**Fix.**

- A voter that the recovery or the eviction notice does not list counts as evicted.
- The exemption ends once a node has been admitted outside a recovery.
- Notices carry the `Recovery` fact. An unknown announcer whose map lacks the recovery gets one, and so do the other unknown nodes of its map.
- The directory refuses the report of an omitted node that does not know the recovery, and with it that node's facts.
- An evicted node rejoins only with a map that has the recovery, and so not through a node that is about to be evicted.

**Failed attempt.** Without any exemption, 3 of 60 `LOST_NODES` seeds evicted a node twice during repeated runs. The second time deletes the data
that it has set aside the first time.

**Test.** The last three tests of `UnknownNodeTest`.

**Cost.** An added component in `EvictionNotice` and `NodeReport`, and a marker file. The member list needs feature level 3, so unknown nodes are
not evicted while a node runs 0.5.0.
