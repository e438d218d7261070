# A Python call through an alias wrote into a collection for which the alias never stood

**Found by** a tester (a model), before the release. After the first batch of an upsert, the alias switched, and its former target was deleted and created again.
The call succeeded with none of 4,000 rows in the alias's target and 2,999 in the new collection. A delete by filter could delete from it.

**Cause.** The client sent the rest of a call to the target's name, and renewed the token that was stale for it.

**Options.** Comparing ids in responses is too late: another thread's token can be valid for the new collection, so the rows would be stored first.

**Fix.** A response through an alias names the `collection_id`, and the client sends it back in `Coppice-Collection-Id`. The gateway answers 404 if its confirmed record has another id, and the call starts again through the alias.

**Cost.** One field and one header. Gateways of 0.7.0 ignore the header. A call by a collection's own name was [bound later](python-direct-call-enters-recreated-collection.md).

**Test.** `test_call_does_not_enter_a_new_collection_with_the_name_of_its_target`.
