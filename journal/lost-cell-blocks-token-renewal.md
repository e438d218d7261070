# Python: rows of a lost cell kept a batch's token from being renewed

**Found by** a model tester. Beside one row of a lost cell, 950 healthy rows that had been written since the token was issued were refused for 29 s.

**Cause.** The lost cell's 503 outranks the 409, and the client [kept no token](python-write-token-livelock.md) of a server error.

**Fix.** The batch's next attempt has that response's token. If its node cannot reach the issuer, the usual renewal follows.

**Test.** `test_retry_has_the_token_of_a_refusal_for_a_lost_cell`. **Cost.** Up to 1 s for a retry across a partition.
