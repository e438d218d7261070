# A Python retry applied twice after `recover`

**Found by** a tester (a model). A forked worker's first request got no response. A later attempt was applied, and its response was lost. Another client deleted the point, `recover` rebuilt the ID shard, and the retry restored the point.

**Cause.** The client named the initial token, which a transport sends before it has any other, as that of its first attempt. That token has no date, so the shard took the retry for a new write. The check that excluded it had been deleted with the code for 0.6.0.

**Fix.** An attempt with the initial token stores nothing, so it never counts as the first. No other option was built.

**Cost.** None.

**Test.** `test_retry_does_not_name_the_initial_token_of_a_forked_process`.
