# One update or delete of large points failed on an idle cluster

Found by a tester (a model) of 0.7.0. One call stored 16,384 points of dimension 4,096. One `updatePayloads` of them then failed with `OVERLOADED` for 13,537 ids, and a delete did so in one of two runs.

**Cause.** The clients sized a part by the bytes of its request. An update or delete has no vectors, but the ID shard logs the stored ones: 256 MiB instead of 4 within one timeout.

**Fix.** A row of an update or delete counts with the collection's dimension, also in the pages of a delete by filter. Python asks for the dimension of a named collection if a call has over 256 ids, and assumes 4,096 if the directory does not answer within 1 s.
A divided write in Java reports `isStale()` as a single request does.

An update of 6,000 points with payloads of 64 KiB still failed after that, for 3,499 ids. The client cannot know stored payloads, and sending refused rows again would not settle those with an unknown outcome.
So a Java update starts with 256 rows, and sizes each further request for a quarter of the timeout, at most four times as large as the last.

**Cost.** An update of 16,384 small points takes four requests instead of one. Above dimension 64, a large update or delete takes more consecutive requests: as many as the upsert of its points.

**Tests.** `WholeCallTest.deleteIsDividedByTheSizeOfTheStoredVectors`, `updateIsDividedByTheLatencyOfItsRequests` and `test_updates_and_deletes_are_divided_by_the_stored_vectors`.
