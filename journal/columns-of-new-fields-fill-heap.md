# The first filter on a newly declared field ended the node

Found by two testers (models) of 0.7.0. A node with a heap of 512 MiB held 500,000 points with 100 integers each. The key was declared as a field, and one search filtered on it.
The node exited with `OutOfMemoryError`. A count did the same in the ID shards.

**Cause.** A filter built each missing column on the heap, where it stayed until the segment was rewritten. One build had a limit, but the sum over a node's segments had none.
The parsed values of write buffers had none either, and an array of short keywords takes 14 times its text.

**Options.** Never building a column is the simplest rule, but every selective search would then parse all payloads until the rewrites end, instead of only the first.
Letting the declaration wait for the rewrites would not cover a replica that was down. Neither was built.

**Fix.** A build first reserves its largest possible size from the [node's budget](memory-limits-exceed-heap.md), and the finished column stays charged until its segment is released.
Without memory, or while another thread builds, the filter parses the payloads. The values of a buffer take at most as much as its rows plus 128 bytes per row; further ones are parsed for each test.

**Cost.** Beyond an eighth of the heap, filters on a new field parse payloads until the node has rewritten those segments.

**Tests.** `FilterLimitsTest.columnsOfANewFieldStayWithinTheirAccountAndAreReleased`, `bufferParsesAgainTheValuesThatWouldOutgrowItsRows`.
