# Python: writes of threads took a multiple of `timeout_s`

- **Found by:** A model tester of 0.5.0.
- **Symptom:** With no node running, the upserts of 24 threads ended in groups of four, after up to 60 s with `timeout_s=10`.
- **Cause:** Each call waited for a stream's lock without a limit, and started its timeout afterwards.
- **Fix:** There is [no lock](python-write-blocks-healthy-cells.md) any more.
- **Test:** `test_stuck_write_does_not_block_another_thread`, which fails without the fix.
- **Cost:** None of its own.
