# A Python handle divided a call between two collections after its name became an alias

**Found by** a tester (a model). A call that overlapped a switch stored 1,001 rows in one collection and 2,999 in the other.

**Cause.** The handle cached that its name was no alias, and then sent the batches of a call concurrently from the start.

**Fix.** The cache is removed: every call of a handle sends one batch at a time until a response has named the collection.
Validating the cache would need the collection's id, which the response to a write by a collection's own name does not contain.

**Cost.** One more round trip per divided call of a handle. An upsert of 4,000 points with 16 dimensions on one node took 80 ms instead of 63 ms (medians of 10 alternating calls on a shared machine).
Calls with one batch, and calls of the root client, are unchanged.

**Test.** `test_batches_reach_one_collection_after_the_name_has_become_an_alias`.
