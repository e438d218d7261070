# An import with one of three nodes down put all rows in one cell

**Found** by a tester (a model), and listed as a known issue of 0.7.0. The importer waited 30 s for its planned cells, and then filled the only cell, which stayed undivided until the node returned.

**Cause.** No split founds a cell on two voters while a third node is only down, because the moved points would lose their copy on that node. The rule also held for planned splits, which move no point.

**Fix.** The planned split of an empty cell needs only a majority of the voters, as a new collection does. The rows reach the same two disks as in the undivided cell, and the planner adds the third voter when it returns.
Falling back to upserts would not have helped: the cell could not split either.

On three real nodes with one killed, 200,000 rows took 45 s and one cell before, and 18 s and 40 cells after (one run each, on a busy machine). All cells had three voters 25 s after the node's start.

**Cost.** The returning node copies each cell as a new member.

**Test.** `ImportTest.plannedCellsAreCreatedWhileOneOfThreeNodesIsDown`, which had one cell without the fix.
