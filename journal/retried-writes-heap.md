# Retried writes to a cell without a majority exhausted the heap

- **Found by:** Two model testers of 0.5.0 (`retried_writes_heap`, `retried_write_exhausts_heap`).
- **Symptom:** While a cell was unavailable, each retry left its whole request on the ID shard's leader, until that node ran out of heap.
- **Cause:** An attempt added a listener to each open intent of its ids. The listener referred to the request, and stayed after the reply.
- **Fix:** A write removes its listeners when it is answered.
- **Test:** `ShardMemoryTest.openIntentDoesNotKeepAnAnsweredWrite`.
- **Cost:** None.
