# Java: a timeout on a derived future did not end the caller's wait

**Found by** a model tester of the fix for [late writes](timed-out-write-overtakes-later-write.md). After
`upsertAsync(...).thenApply(...).get(timeout)` had timed out, the upsert could still replace a later write.

**Cause.** Only the write's own future noticed the end of a wait.

**Fix.** Its dependent stages report a timed-out `get` too (`ObservedFuture`), and each attempt checks whether one has completed (`CallerWait`).
The write goes on, since other stages may need it, but yields to later writes. The first attempt overrode the completing methods; a further
model tester showed that `applyToEither` and `minimalCompletionStage` bypass them, and another that the `Either` methods need
overrides for an operand that is already complete.

**Test.** `WriteFutureTest`. **Cost.** A reference per stage.

**What remained,** until [a later fix](wrapped-future-renews-token.md). The JDK creates the futures of `allOf` and `anyOf`, and another future those of its `thenCompose`. They tell their sources
nothing, so the client sees the same calls whether or not the caller still waits (`timedOutGetOfAllOfEndsTheWait`, expected to fail).

| Attempt | Result |
|---|---|
| Treat every asynchronous write as abandoned from its start | Safe, but it breaks correct programs. Of 200 concurrent upserts of 100 ids on a healthy simulated cluster, 100 were refused instead of 0. |
| Acknowledge a write as replaced by that of another client | Not built. It needs proof that the other write was not visible before this one started. For one that was admitted before this one arrived, only clocks can tell, and an error loses a write. |
| Detect a wrapper by `getNumberOfDependents`, and count its caller as waiting for 1 s | Reverted. A model tester showed that it breaks `allOf(futures).join()` on a healthy cluster, since a burst that takes over 1 s makes itself stale: 97 of 100 upserts of 1,000 random ids failed, and 8 of 100 writes of 10,000 distinct ids. None fail on 0.5.0. `waitInJoinOfAllOfDoesNotExpire` guards against that. |

**Within one client** the order of the starts is known, as a model reviewer pointed out. An attempt from before the later write has a stale fence
anyway. Any other lists the id as skipped, and the shard refuses that row (`OrderedShardWrite`). The row is acknowledged once the later write is,
as if it had been applied just before, and sent again if all later writes are refused. It fails if one has an unknown outcome, or has a
`WriteIdentity`, with which a duplicate succeeds without being applied. Leaving the row out would change the request's content hash, and
delaying the whole request would block its other rows.

**Test.** `WrappedWriteTest`. **Cost.** A table entry per row of an open asynchronous write. Such a write can wait, until its own timeout, for a
later one of the same id, and fail with it.

So a wrapped write whose caller has stopped waiting, and has not cancelled it, can still replace a later write of another client until its own timeout
(`delayedUpsertDoesNotUndoALaterDeleteOfAnotherClient`, expected to fail). A write with a `WriteIdentity` is ordered only by its sequence, and a
leader of 0.5.0 skips nothing.
