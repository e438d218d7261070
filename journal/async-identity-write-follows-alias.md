# An `Async` write with a `WriteIdentity` follows an alias past a later write

**Found** by a tester (a model), in 47 of 60 rounds with 11 former targets. One former target and one lost request are enough. A later write of the same id stays in the old collection, the earlier write enters the new one, and the alias reads the older value.

**Cause.** `WriteRouter` asks the alias's former targets before it binds the call to the current one. Until then `AliasCallOrder` does not know the call. If the client learns of a switch meanwhile, the call goes to the new target without a decision.

**Options.** The call could be bound before it asks the former targets. Earlier calls would then wait for it at a switch, so its requests to former targets would have to yield. `resumeWrite` cannot tell such a yield from a final refusal, and could apply a retry twice. This was not tried.

**Fix.** None. Wait for such a write before the next write of its ids.

**Test.** `WholeCallTest.asyncWriteWithAnIdentityDoesNotFollowTheAliasPastALaterWrite`, an expected failure.
