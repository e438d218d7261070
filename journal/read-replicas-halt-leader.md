# Upserts to a cell with many read replicas halted its leader

Found by a model tester of 0.5.0, with 50 read replicas and heaps of 256 MiB: two leaders in a row ran out of direct memory. It is the likely
cause of the halt in the run with 1,001 nodes, where a cell had 529 replicas.

**Cause.** Each member had its own window of 4 MiB, and one turn encoded the same entries once for each of them.

**Fix.** A leader asks its host before each append with entries. `AppendBudget` counts, over all groups, the entries that no socket has taken
yet, and allows `writeMemoryBytes` (an eighth of the heap, at most 256 MiB), exceeded by at most one append. Learners get half of that, and one
node a sixteenth. Entries that wait stay in the log, once; probes and commit indexes still leave.

A stalled receiver keeps its share until `TCP_USER_TIMEOUT` closes the connection after 3 s. It then counts as unresponsive, and gets no entries.
Without epoll that option is not set, and the share stays taken until the connection ends.

**Tests.** `ReplicationTest.entriesWaitUntilTheHostCanSendThem`, `AppendBudgetTest`, `RaftOutboxTest.appendsCountTowardTheBudgetUntilTheyLeave`.

**Cost.** A large write reaches many read replicas in several rounds, 2 ms apart. Many receivers that stall at once under heavy writes can delay
the others for those 3 s.
