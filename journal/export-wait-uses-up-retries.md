# An export's wait for cursors uses up its retries (open)

**Found** by a model tester: after waiting for the cursors of a killed export, a directory export failed at the first restart of a node. `--resume` continues it.

**Cause.** `PartExporter` counts each `OVERLOADED` reply as an attempt. No fix was tried, and it has no test.
