# `query` exited with 0 after losing its output

**Found** by a model tester of 0.5.0: on a full disk, 273 of 2,000 results were written.

**Cause.** `System.out` and picocli's writer only record write errors, and nothing read that state.

**Fix.** Every command exits with 1 instead of 0 after such an error. `query` stops at the first, so no later result takes a lost one's line.

**Test.** `StandardOutputTest`.

**Cost.** A command whose reader closes the pipe early, as `head` does, now exits with 1.
