# An interrupted Python write undid a later delete

**Found** by a model tester. After a `KeyboardInterrupt` during a backoff, a quarter of the ids that the caller then deleted returned, in 2 of 10 rounds.

**Cause.** An interrupt can end the call before its worker threads. A worker checked the stop flag before its backoff, and then sent the
client's newest write token.

**Fix.** Before each attempt, the first included, a worker reads the token and then checks the flag. Its token therefore precedes the end of the call.

**Test.** `test_worker_sends_nothing_after_an_interrupt_has_ended_the_call`.

**Cost.** None.
