# A Python delete by filter deleted in both targets of an alias

**Found by** a tester (a model). The response was lost, and the alias switched before the retry. The call succeeded, and both collections were empty, in 4 of 4 runs.

**Cause.** The client took the `collection` of a 409 as the collection for which the new token is valid. The 409 named the gateway's cached target, and the token was valid for the next one.

**Fix.** The attempt after a 409 carries that response's `collection_id` in `Coppice-Collection-Id`. After a 404 the client requests a new token, and so sees the switch.
The call then ends with `OUTCOME_UNKNOWN` if an earlier attempt may have begun in the former target.

Finishing in the former target would avoid that error, and was not built. If the 409 named an outdated target and the 404 was lost, it would delete in a collection that the alias had left before the call.

**Cost.** Two more requests and one backoff if a gateway's cached target is outdated.

**Test.** `test_delete_by_filter_stays_in_its_collection_after_a_lost_response`. Its case that forbids `OUTCOME_UNKNOWN` is an expected failure.
