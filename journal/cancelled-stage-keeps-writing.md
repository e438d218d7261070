# A write went on after a stage of its future was cancelled

Found by a tester (a model) of 0.7.0. After `updatePayloadsAsync(98,304 ids).cancel(true)` all payloads changed. After `orTimeout` on a stage derived from `upsertAsync`, the caller refilled its array,
and 81,920 points got values that no call had passed.

**Cause.** Only the write's own future ended its requests. The manual promised that for derived stages too, and `updatePayloadsAsync` returns such a stage. A divided write copies each part when it is sent.

**Options.** Ending the write once any stage is done would let `first.applyToEither(second, ...)` end the slower of two writes. Copying the arrays would not stop the write.

**Fix.** `cancel`, `complete` and `completeExceptionally` of any stage abandon the write, before the stage completes. `orTimeout` and `completeOnTimeout` call these; the JDK's own propagation does not.

**Cost.** A program that sets a timeout on one stage, and still expects the write to finish, now gets a failure, as the manual said.

**Tests.** `WriteFutureTest.cancelOfADerivedFutureEndsTheWaitAndTheWrite`, which replaces a test that expected the opposite, and `timeoutOfADerivedFutureEndsTheWriteBeforeItsCallbacksRun`.
