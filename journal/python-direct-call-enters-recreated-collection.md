# A Python call by a collection's own name stored rows in two collections

**Found by** a tester (a model). A collection was deleted and created again after the first batch of an upsert. The call succeeded, and the new collection had only the later batches.

**Cause.** Only a response through an alias named the collection's id, so only such a call was [bound to it](python-call-enters-recreated-collection.md).

**Options.** The id in every response body would break callers that check the body against the OpenAPI schema, which allows no other keys. Asking for the id before a write would need the directory.

**Fix.** Every response of a write that has reached a collection has the header `Coppice-Collection-Id`. The client sends it back with its further requests.
After a 404 it starts the whole call again, as for an alias. If the name then stands for nothing, the call raises `NotFoundError`.

**Cost.** One header in each direction. A call whose first batch reaches a gateway of 0.7.0 is bound only from its first response by a later gateway.

**Test.** `test_direct_call_does_not_enter_a_recreated_collection`.
