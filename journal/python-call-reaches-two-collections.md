# A Python call changed two collections after a lost first response

**Found by** a tester (a model). A delete of 4,000 ids through an alias lost its first response just before a switch. It removed 1,001 points from the former target and all from the new one.

**Cause.** Until the collection was known, the client admitted one attempt at a time. Between two attempts of the first batch, another batch bound the call to the new target.

**Fix.** It admits one batch at a time instead. If that ends with unknown ids and no acknowledged one, the call sends no further batch.

**Cost.** A first batch that retries delays the others until it ends. That also concerns a client's first call to a named collection, which may be an alias.

**Test.** `test_call_stays_in_its_collection_after_a_lost_first_response`.
