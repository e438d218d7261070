# A frozen handoff failed writes to healthy cells

- **Found by:** A model tester of 0.5.0.
- **Symptom:** A split's new cell lost its majority after the freeze. Writes to the moving leaves ended as unknown, 3 to 10% of the writes to
  healthy cells failed, and the nodes wrote 250 MB/s without any request.
- **Cause:** The donor has its majority, so shards admitted intents for its read-only leaves without bound. They repeated each after 3 ms,
  and the donor logged and replicated every attempt before it rejected it.
- **Fix:** A cell's leader rejects the changes of read-only leaves before it proposes the rest. `RejectedLeaves` tracks for how long a leaf
  has been rejected: retries wait a sixteenth of that time, up to 1 s; new rows wait after 400 ms, and are refused after 10 s.
- **Test:** `FrozenHandoffTest`.
- **Cost:** Writes resume up to a sixteenth of a long freeze later. [A later fix](frozen-leaf-write-not-refused.md) covers the first write to a frozen leaf.
