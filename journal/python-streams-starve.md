# Open: the streams of one Python write starve each other

- **Found by:** a model tester of [smaller memory limits](memory-limits-exceed-heap.md), which were reverted.
- **Symptom:** on an otherwise idle node with a 256 MiB heap, one default upsert of 1,000,000 x 128 fails with `TOO_LARGE` after `timeout_s`. The error lists the ids.
- **Cause:** a full batch reserves 34 MiB, so the node's request memory holds three, and the client has four streams. Those that hold memory send their
  next batch at once, while the refused one backs off for up to 1 s.
- **Test:** `test_stream_is_not_starved_by_other_streams_of_its_write`, expected to fail.
