# Relayed and large writes exhausted the heap

- **Found by:** A model tester of 0.5.0 (`relayed_writes_exhaust_heap`, `large_java_write_exhausts_heap`).
- **Symptom:** Nodes that relayed the writes of 256 threads ran out of a 512 MiB heap. Two writes of 50 MB ended a node with 256 MiB.
- **Cause:** Only `WriteQueue` counted writes. It saw neither relayed ones nor those between the event loops, and took one of any size.
- **Fix:** The transport charges each write's frame to the node's `WriteBudget` before it decodes it, and releases it with the reply. The
  budget is 3/16 of the heap, of which relayed writes get half. A frame above 1/16 of the heap fails with `TOO_LARGE`.
- **Tests:** `TransportBudgetsTest.refusesWritesBeyondTheBudgetUntilOneIsAnswered` and `refusesAWriteThatIsTooLargeForTheHeap`.
- **Cost:** With a heap under 1 GiB, the largest write to a single ID shard shrinks, as it does over HTTP. Each write takes a timer, which
  releases it if it is never answered. The node's counters do not include these refusals.
