# The streams of one Python write starved each other

- **Found by:** a model tester of [smaller memory limits](memory-limits-exceed-heap.md), which were reverted.
- **Symptom:** on an otherwise idle node with a 256 MiB heap, one long default upsert at dimension 128 failed with `TOO_LARGE` after `timeout_s`. The error listed the ids.
- **Cause:** a full batch reserves 34 MiB, so the node's request memory holds three, and the client has four streams. Those that held memory sent their
  next batch at once, while the refused one backed off for up to 1 s.
- **Fix:** while a batch's last failure is a 413 with `Retry-After`, the other streams of its call start no new batch (`MemoryWaiters`).
  Retries, sequences, tokens and timeouts are unchanged.
- **Result:** one run each, at 256 MiB. 2,500,000 rows failed after 78 s without the fix, and succeeded in 95 s with it. 1,000,000 rows succeeded
  in 42 s without it and in 43 s with it.
- **Tests:** `test_request_memory.py`.
- **Cost:** after such a refusal, the other streams pause until that batch ends or fails otherwise, even if other nodes have memory.
- **Limit:** only the streams of one call are coordinated. Concurrent calls, search batches and other clients still compete for the memory by backoff.
