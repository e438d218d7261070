# Searches of healthy cells failed at their client

**Found by** the simulator: seed 9201975 on e4bfbf6f, one of 5,000. Right after some splits, the directory and three of four cells lost their
majorities. A search that needed only the fourth cell failed. A model then found the second cause in simulated partitions.

**Causes.**

1. A search kept the home cell that the client had chosen at its start, here from a map without the splits. The map was current 14 ms later,
   but the search waited for a credit behind those of the lost cell, and failed with them without reaching a node.
2. A search with `allow_partial` asked two coordinators, and others three. In a partition both could be on the wrong side, so healthy
   cells were missing in 3 of 30 seeds.

**Fix.** A search that meets an outage finds its home cell again, exactly, after each change of the tree. It moves to that cell's queue with
its elapsed wait and the nodes that it has tried, and gets three new attempts. A partial result without the home cell counts like an error.

**Failed attempts.** Forgetting the tried nodes asked one cut-off node twice. Keeping the count of attempts left only one for the right cell.

**Tests.** `OutageSearchTest`, and `PartitionedRequestTest.searchOfHealthyCellsSucceedsAlthoughAStaleMapLeadsToALostOne` and
`requestSucceedsIfOneSideHasAllItsGroups`.

**Cost.** None without an outage. A partial result for a lost home cell takes up to three attempts instead of two, within the same wait.
