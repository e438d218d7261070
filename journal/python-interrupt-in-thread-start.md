# An interrupt in `Thread.start` could hang later Python calls

**Found by** a review of [the interrupts of Python 3.14](python314-interrupt-deadlocks-client.md), not in a run.

**Cause.** `Thread.start` takes a lock that every new thread of the process needs. If an interrupt leaves it held, each later start waits forever.

**Options.** One long-lived thread that starts the others needs a queue, which has locks, and a new thread after each `fork`.

**Fix.** Only the main thread gets interrupts, so a thread from `_thread.start_new_thread`, which takes no such lock, calls `start`. The caller waits on a lock that belongs to that one start.

**Cost.** One more short thread for each worker of a call with several batches. `AsyncClient` still uses a `ThreadPoolExecutor`; `asyncio.run` turns a first Ctrl-C into a cancellation.

**Test.** `test_interrupt_in_the_start_of_a_thread_does_not_block_later_calls` injects the interrupt, and needs no 3.14.
