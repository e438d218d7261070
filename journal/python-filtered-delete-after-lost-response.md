# A Python delete by filter failed if its response was lost and its alias switched

**Found by** a tester (a model). The call raised `OUTCOME_UNKNOWN`, and asked the caller to choose a collection.

**Cause.** The 409 that supplies the token named the gateway's cached target, which the alias may have left before the call began. After a lost response, the client could not tell whether the delete had begun there.

**Options.** Continuing in the named collection without a confirmation can delete from one that the alias left before the call. Describing the alias first would need the directory.

**Fix.** Before it refuses the token of a delete by filter through an alias, the gateway has an ID shard confirm the target. After a lost response, the client finishes in that collection.

**Cost.** One more read of one ID shard per such delete.

**Test.** `test_delete_by_filter_stays_in_its_collection_after_a_lost_response`. `test_delete_by_filter_with_a_lost_request_spares_the_target_that_a_gateway_has_cached` fails without the confirmation.
