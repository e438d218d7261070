# The importer can apply a batch twice across a repair (open)

**Found** by a developer, from reading, and shown by a tester (both models). A batch of upserts was applied, and its reply was lost. Another client deleted one of its ids, and `recover` rebuilt the ID shard.
The importer repeated the batch, and the point was back.

**Cause.** `UploadWindow` repeats a sequence in a new call, which has its own date. The importer's `dated-` id makes the shard trust that date.

**Not built yet.** Each upload must keep the date of its first attempt, and the import must then end with those ids as unknown.

**Test.** The expected failure `RebuiltShardClientTest.repeatedBatchOfAnImportDoesNotUndoADelete`, which sends the importer's calls.
