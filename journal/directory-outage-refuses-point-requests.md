# A directory outage made some nodes refuse requests for points

Found by a tester (a model). Three of the five directory voters of 11 nodes were killed. The ID shard and the cell kept their majorities, but a node without replicas answered
gets, counts and writes with 503. Release 0.7.0 refused only the writes.

**Cause.** Without the directory, a node counted as cut off if none of its own groups had a responsive majority. That is also true of a node with no replica, or with only the directory's.

**Options.** A node without replicas could never count as cut off, but it would then stay ready behind a partition, and a node with only the directory's replica would still refuse.

**Fix.** A node counts as cut off only if it also reaches no majority of any ID shard in its map. Lookups, write tokens and `/readyz` use this one condition.

**Cost.** A peer counts as responsive until a request to it goes unanswered. In a large cluster, a node that is cut off may therefore stay ready until it has tried the voters of each ID shard.
This was measured only with nine simulated nodes and one ID shard, where a node with only the directory's replica takes 3 to 5 s instead of 3 s. The other nodes take 3 to 5 s, as before.

**Test.** `IsolationTest`.
