# Python: an interrupt left the client blocked

- **Found by:** A model tester of 0.5.0.
- **Symptom:** After some hundred `KeyboardInterrupt`s, a call blocked forever in the connection pool.
- **Cause:** The interrupt arrived in `Condition.__enter__` of the pool's `LifoQueue`, after it had taken the mutex.
- **Fix:** The pools keep idle connections in a `deque`, without a lock. The `threading.Event` that stops a call's tasks had the same
  weakness, and is now a plain flag.
- **Test:** `test_interrupt_in_a_lock_does_not_block_later_calls` raises the interrupt at that line, and fails without the fix.
- **Cost:** None.
