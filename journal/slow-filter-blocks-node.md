# A few filtered searches stopped a whole cluster

Found by a tester (a model) of 0.7.0. On three nodes, 100,000 points had 60 tags each, too many for a column. After six searches with 200 conditions on the tags, searches of another collection
got "no majority" for minutes, and the directory had no leader.

**Cause.** Each condition parsed every payload again. A running scan checked neither its deadline nor its cancellation. And its cost was predicted from `k` and earlier scans, so it ran on a query loop,
which also reads Raft connections. Hedges took it to every replica.

**Options.** Predicting a filter's cost needs the columns of each segment, and a wrong guess blocks the loop as before. A scan that can be suspended would have to keep the state of every kernel.
Measuring by the clock would make the simulator depend on the machine.

**Fix.** Filters charge their work, in estimated nanoseconds, to a `WorkMeter` before they do it. A pass whose filters exceed 6 ms is interrupted. Its filtered scans start again on the threads of low priority that
scans with a large `k` use, as do the other cells of their requests. There they check their deadline and their cancellation after each millisecond.
All conditions that lack a column share one parse of each payload. The columns of write buffers need no lock any more, since a thread of low priority could have held it.

The same mistake was in three more places.
- Many conditions on a long array took the product of both sizes for one row, on the owner thread in a delete by filter. The values are now sorted once.
- A scan applied its filter to every point that had moved meanwhile, on an event loop. After 30 ms of that, a moved point counts as a match, which only costs that query time.
- A coordinator gave a scan on another node 3 s, and then reported a lost majority. A filtered search without `allow_partial` now waits up to its timeout while that node and a majority of the cell answer.

**Result.** Three nodes and the clients shared four cores of a busy machine. Beside one caller of each request below, cheap searches of another collection had these p99 latencies.

| Request | p99, ms |
|---|---|
| None | 12 to 33 |
| Search; count with 4,096 conditions on 60 tags | 19; 34 |
| Search; batch of 100 with 100,000 keywords | 38; 41 |
| Count; scroll; delete with 100,000 keywords | 30; 39; 36 |
| Get of 100,000 ids | 72 |

The searches with keywords were at 110 and 150 ms at first, because the collector copied half a million objects for each. The keywords are now packed into two arrays, which left the batch at 104 ms, and a batch sends one such search at a time.
Each figure is one run of 6 to 25 s. The search with 4,096 conditions ends at its timeout.

**Cost.** An expensive filter wastes up to 6 ms once per request and node, and waits for the CPU while cheaper searches need it. A scan without a filter charges nothing.

**Tests.** `ExpensiveReadTest.searchWithASlowFilterLeavesTheThreadsOfCheapOnes`, `FilterLimitsTest.conditionsWithoutAColumnShareOneParseOfEachPayload`, `interruptedSearchLeavesTheNextOneExact`,
`ExpensiveReadTest.filteredScansOfOtherNodesMayOutlastTheWaitForACell`.
