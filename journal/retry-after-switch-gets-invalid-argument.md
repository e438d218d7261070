# The retry of a stored write got 400 after a switch to another dimension

**Found by** a tester (a model), before the release.

**Cause.** The gateway checked the rows against the alias's current target before it asked the former ones.

**Fix.** If that check fails for a retry that may have begun in a former target, the gateway asks those first, and reports the error only if none has accepted an attempt.

**Cost.** None for valid writes. An [undated retry](dual-write-through-alias-is-dropped.md) is a new write, and still gets 400.

**Test.** `test_retry_is_checked_against_the_collection_of_its_first_attempt`.
