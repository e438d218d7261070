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

**Cost.** An expensive filter wastes up to 6 ms once per request and node, and waits for the CPU while cheaper searches need it. A scan without a filter charges nothing.

**Tests.** `ExpensiveReadTest.searchWithASlowFilterLeavesTheThreadsOfCheapOnes`, `FilterLimitsTest.conditionsWithoutAColumnShareOneParseOfEachPayload`, `interruptedSearchLeavesTheNextOneExact`.
