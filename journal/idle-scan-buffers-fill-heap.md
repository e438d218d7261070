# Idle scan buffers and pending WAL records filled a small heap

- **Found by:** a model tester, with the mixed load of [request-memory.md](request-memory.md) on 256 MiB heaps.
- **Symptom:** a node ended with `OutOfMemoryError` in one of two runs.
- **Cause:** its heap dump held, in MiB: sessions 61, pending WAL records 52, scan workers' shortlists and collectors 24, results of search batches 22,
  small byte arrays (probably their JSON text) 25, unflushed rows 14 and snapshot chunks 11. Departure records were negligible. The limit of pending
  records was 128 MiB with any heap. Each scan worker kept the buffers of up to 64 queries, about 1 MiB each at `k` = 10,000, outside every budget.
- **Fix (partial):** a worker drops its collectors and all but one large shortlist after a search. The limit of pending records is a sixteenth of the heap,
  from 16 to 128 MiB. A JSON batch frees each result once it is encoded.
- **Result:** no node ended in four runs. The fullest node of each held 215 to 243 MiB after a full collection, against 246 and 253 before, and a node
  had at most 17 full collections, against 51. That margin is small, and four runs do not show that the crash is gone.
- **Tests:** `SearcherRetentionTest`, `JsonResponsesTest`, `NodeTuningTest.pendingWalRecordsTakeAtMostAnEighthOfTheHeap`.
- **Cost (not measured):** queries with `k` above about 450 that share a pass allocate their shortlists again. With a heap under 2 GiB a slow disk refuses writes earlier.
- **Open:** nothing bounds the sum of the budgets, and running scans are not charged.
