# Exports that ended early kept their cursors

**Found** by a model tester: after 64 exports whose consumer threw, `coppice export` got `OVERLOADED` for 60 s. Each import without ids left
such a cursor too, in `RowIdChecker.isClusterEmpty`.

**Cause.** Only the last page or the timeout closed a cursor.

**Fix.** If the consumer throws, `Exporter` sends `CursorAction.RELEASE` and waits for the reply, because the client may be closed next.

**Test.** `ExportCursorIT.throwingConsumerReleasesItsCursor`. `AbandonedExportIT` now abandons its cursors by closing their clients, and checks
that the node holds all 64.

**Cost.** The exception arrives up to 2 s later if the node does not answer. The cursors of a killed or closed client, and those of 0.5.0, still
expire after 60 s.
