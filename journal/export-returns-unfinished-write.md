# An export returned a write that `recover` then undid

**Found** by a model that reviewed [an earlier fix](recover-drops-committed-intent.md), which left it open.

**Symptom.** An ID shard had committed a write that its cell had not received. An export returned it. The shard then lost its majority and was
rebuilt from the cells, without the write.

**Cause.** An export waited 3 s for the open intents of its snapshot, and then went on.

**Fix.** It is refused instead, as a get is. The code is `OVERLOADED`: every client retries that and reports its message, whereas it reports a
repeated `UNAVAILABLE` as a shard without a majority. `coppice export` retries for 75 s. Only the intents in the snapshot count, so steady writes
do not starve an export.

**Tests.** `RepairIntentTest`: `exportReturnsNoWriteThatNoSurvivorHas`, `everyReplicaRefusesExportsUntilTheCellHasTheWrite` and `exportWaitsForNoLaterWrite`.

**Cost.** If a cell is lost during a write, that write's shard cannot be exported until the cell returns or `recover` has rebuilt it. An import
without ids can then fail too, because it starts an export to learn whether the cluster is empty.

## Gets of such an id still fail

A model that did not write the earlier fix checked whether a get or an export could answer without the cell. Neither value is safe once the
write has been sent, because the shard sees the same in these two runs:

1. The cell has applied the write, a search has returned it, and the reply was lost. The old value would contradict that search.
2. The cell has not received it, and the shard is then rebuilt without any replica that has the intent. The new value would be undone.

A write that was never sent, because its cell was known to be lost, is refused and blocks nothing. `RepairIntentTest.getNeedsOnlyItsShard`
remains an expected failure.
