# A restore gave up just after a rebuild

**Found** by CI, on loaded cores, and reproduced in 1 of 4 concurrent runs. The restore waited for the rebuild, and then failed with `CONFLICT`.

**Cause.** The map shows the end of a rebuild once the root's cell has promoted the new tree. Each other cell follows at its next check, which runs every 500 ms, and aborts imports until then. In the node's log, the restore's nine attempts took 284 ms in all.

**Options.** A cell that accepted the import earlier would still have forwarded leaves, which an import cannot fill.

**Fix.** While the collection is empty, the restore tries again every second until its timeout of 10 minutes. The limit on attempts is gone.

**Cost.** A restore that a repair blocks fails later.

**Test.** `test_restore_waits_for_the_rebuild_of_an_emptied_collection`, unchanged. It reaches this interval only in some runs.
