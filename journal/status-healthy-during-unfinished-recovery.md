# `status` was healthy during an unfinished recovery

**Found** by a model tester of 0.5.0.
After an interrupted `recover`, half of the searches failed while `status` exited with 0 and `/readyz/cluster` returned 200.

**Cause.** A lost cell is retired before its successor has its rows, and the status considered only active placements.

**Fix.** The groups of the `Recovery` fact are `GROUPS_UNAVAILABLE`, with the advice to run the command again. The command gives that
advice too when its coordinator has restarted.

**Test.** `RepairSourceTest.healthShowsAnUnfinishedRecoveryAndTheReadOnlyPeriod`.

**Cost.** None.
