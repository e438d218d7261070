# An export failed if its consumer needed over 60 s for a batch

**Found** by a model tester: "the export cursor has expired" on a healthy cluster, at 8.3 ms per point.

**Cause.** A node expires a cursor 60 s after its last page, and the client sent nothing while the consumer ran.

**Fix.** The client sends `CursorAction.RENEW` every 10 s while the consumer runs. A node of 0.5.0 would take that for a read and skip a page, so
it is sent only after a page with `acceptsAction`.

**Test.** `ExportCursorIT.slowConsumerKeepsItsCursorAndPurgeReportsTheWait`.

**Cost.** A consumer that never returns holds one of the node's 64 cursors, its segment files and every purge until its client closes.
`coppice purge` prints that wait. With a node or client of 0.5.0 the limit of 60 s remains.
