# Python: a write to a lost cell blocked the client's other writes

- **Found by:** A model tester of 0.5.0.
- **Symptom:** While three threads wrote to a lost cell, a fourth waited 57 to 85 s to write one point to a healthy cell.
- **Cause:** An id always used the same client id, whose lock was held through all retries. That was how a later write superseded an
  abandoned one.
- **Fix:** The write token now orders writes, so a batch takes an idle client id, or a new one, and never waits. Releasing the lock between
  attempts was rejected: a write with an unknown outcome must keep its sequence, so it would still have blocked.
- **Test:** `test_stuck_write_does_not_block_another_thread`, which fails without the fix.
- **Cost:** One session per concurrent batch. Threads still wait [until all nodes are upgraded](python-late-write-on-release-nodes.md).
