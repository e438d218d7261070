# Python 3.14: an interrupt left a lock of the client held

- **Found by:** A model tester.
- **Symptom:** After 200 to 400 interrupts of `get`, later calls never returned, in any thread. Python 3.12 was not affected.
- **Cause:** The lock of `Transport` or of urllib3's `PoolManager` was still held. The tester inferred that 3.14 can run a signal handler between
  `__enter__` and the block of a `with` statement. `SendClock` had such a lock too.
- **Fix:** A request takes no lock. `Transport` replaces its list of nodes instead of modifying it, the pools are in a plain dict, and a thread
  removes the clock id from a deque while it reads the clock. The tester's script then passed with 45,194 interrupts.
- **Test:** `test_request_takes_no_lock`, which needs no 3.14.
- **Cost:** Threads that read the clock at the same moment get different clock ids, and a node uses no lease for a new id for 1.1 s. Pools are
  evicted in the order of their creation, not of their use.
- The locks inside `threading.Thread.start` [followed later](python-interrupt-in-thread-start.md).
