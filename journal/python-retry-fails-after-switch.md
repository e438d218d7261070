# A Python retry got 400 after a switch to another dimension

**Found by** a tester (a model). The first attempt was stored and its response was lost. After the switch the call raised `OUTCOME_UNKNOWN`, in 3 of 3 runs.

**Cause.** The retry had the token of its first attempt, and sent it alone. A gateway tries the former targets of an alias only if the header has two tokens.

**Fix.** If such a retry gets `INVALID_ARGUMENT`, the client repeats it with both tokens.

Sending both in every retry was not built. It makes an ID shard check whether it may have forgotten the first attempt, which can end in `OUTCOME_UNKNOWN` for a retry that succeeds with one token.

**Cost.** One more request for such a retry, also if its rows are invalid for every target.

**Test.** `test_retry_succeeds_after_a_switch_to_another_dimension`.
