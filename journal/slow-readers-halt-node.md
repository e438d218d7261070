# Slow readers used up the direct memory

- **Found by:** A model tester of 0.5.0.
- **Symptom:** 24 clients that exported over a link of 100 Mbit/s halted nodes with `Cannot reserve ... bytes of direct buffer memory`.
- **Cause:** Unsent replies were limited per connection only. Pages that were being read did not count toward the 64 export cursors.
- **Fix:** Each accepted connection charges the capacity of its buffers to an `OutputBudget` of an eighth of the heap size. Beyond it the
  connection with the most is closed. Dropping replies instead would let slow readers starve all others. A first page is reserved when it is
  requested, and refused while a third of the budget is in use; without that, 38 of 864 parallel exports failed on a fast link. Pages that are
  being read count as cursors.
- **Tests:** `TransportBudgetsTest.closesTheConnectionWithTheMostUnsentReplies` and `startsNoExportWhileEarlierPagesAreUnsent`.
- **Cost:** A promise and two atomic updates per connection and turn. The requests of a closed connection are retried or fail.
