# A search showed an unacknowledged point, and a later search did not

**Found by** a model tester of 0.5.0. A lease holder was cut off. While a write waited for that lease to expire, the leader returned
the new point, and then the holder returned the old neighbor.

**Not changed, because it breaks no promise.** A query must reflect the writes that were acknowledged before it started. Both searches
overlap the write: it is acknowledged only when every lease holder has applied it or lost its lease (`LeaseTable`). Each is exact for
one of the id's two states.

The point cannot vanish for good. A cell receives a write only after its ID shard has committed the intent, a replica applies only
committed entries, and every leader of the shard resumes open intents. The shard's rows already reflect those, so a get or export
that starts after the search shows the write or a later one.

No replica can hide exactly the unacknowledged writes, because none knows whether the reply arrived. Holding reads back until all lease
holders have applied an entry would order them, but one silent holder would then stop all reads of its cell for 1 s. Under steady writes
each read would also need a message, which is what `--no-leases` does.

**Check.** No checker compared reads with each other. `SurvivalChecker` now fails a history in which a get or export lacks a write with
an unknown outcome that an earlier read observed. The simulator and `coppice chaos` both use it. `SurvivalCheckerTest` tests it.

Checked by a model that did not write it: the argument holds while the ID shard keeps its majority. `recover` [could undo such a write](recover-drops-committed-intent.md).
