# An admitted search batch exhausted a small heap

- **Found by:** A model tester of 0.5.0.
- **Symptom:** JSON batches of 85 searches with `k` = 10,000 ended a node with a 256 MiB heap.
- **Cause:** A neighbor reserves 128 bytes, but took up to 164: its object, and its text twice, once in a contiguous array of over 50 MB.
- **Fix:** The response stays in the generator's chunks, so a neighbor takes at most 100 bytes.
- **Test:** `JsonResponsesTest`.
- **Cost:** None.
