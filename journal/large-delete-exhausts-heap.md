# One large delete exhausted the heap of every node

- **Found by:** Two model testers of 0.5.0.
- **Symptom:** A delete of 32,000 ids at dimension 4,096, a request of 200 KB, ended three nodes with 512 MiB heaps.
- **Cause:** Each deleted id opens an intent with its old vector. The memory limit was tested only when a request started, and the requests of
  all 256 ID shards started before any had opened an intent.
- **Fix:** Every admission round asks `ShardMemory` for room: the applied intents must be within `writeMemoryBytes`, and those of the node's
  uncommitted entries within a quarter of it. Completions are always proposed. Charging a delete one vector per id in `WriteQueue` was
  rejected: it would serialize deletes of absent ids, and one request can exceed any window.
- **Test:** `IntentMemoryTest`.
- **Cost:** A delete whose vectors exceed the write memory proceeds in several steps, and may reach its deadline with `refused_ids`.
