# Batches with common ids waited for each other until a timer ended

**Found** by a model, in 3 of 100,000 simulation seeds on b719639a (40045879, 40055697, 40099205): without any fault, a write was refused as
`OVERLOADED` after about 7.5 s.

**Cause.** A waiting write holds its ids against those behind it in the queue, and a stale write keeps its turn by its start time. The two orders
can differ, so two batches each waited for an id of the other. Only the partial admission after 300 ms ended that, at the next tick of 500 ms.
A burst of 120 batches on 48 ids formed many such cycles in turn.

**Fix.** A write that waits for another's turn admits its other rows at once.

**Test.** `OverlappingBatchTest`: the burst took 1.7 to 3.6 s to drain, and takes 0.08 to 0.16 s. The three seeds pass with only this change.
It also changes their schedules, and the cycles were traced only in the first.

**Cost.** More log entries for contended batches.
