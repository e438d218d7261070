# Planning a drop of balls threw if the cell's only leaf was the root

**Found** by a model, with simulation seed 42002499 on 0ce0777f: `ArrayIndexOutOfBoundsException` in a planning task, after a long pause of a node.

**Cause.** The cell's state had the root as its leaf, while the node's map had it divided into balls. `getParentId` returns the root for the root,
so `UnusedBalls` took it for one of its own balls, with a negative index.

**Fix.** The root is skipped. The other callers of `getParentId` stop at the root, or do not index by it.

**Test.** `UnusedBallsTest` throws the same exception without the fix. The seed passes with it.

**Cost.** None.
