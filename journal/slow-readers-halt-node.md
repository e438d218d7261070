# Slow readers used up the direct memory

- **Found by:** A model tester of 0.5.0.
- **Symptom:** 24 clients that exported over a link of 100 Mbit/s halted nodes with `Cannot reserve ... bytes of direct buffer memory`.
- **Cause:** Unsent replies were limited per connection only. Pages that were being read did not count toward the 64 export cursors.
- **Fix:** Each accepted connection charges the capacity of its buffers to an `OutputBudget` of an eighth of the heap size. Beyond it the
  connection with the most is closed. Dropping replies instead would let slow readers starve all others. Pages being read count as cursors,
  and no export starts while they take half of the write memory.
- **Test:** `TransportBudgetsTest.closesTheConnectionWithTheMostUnsentReplies`. The limit on pages has no test of its own.
- **Cost:** A promise and two atomic updates per connection and turn. The requests of a closed connection are retried or fail.
