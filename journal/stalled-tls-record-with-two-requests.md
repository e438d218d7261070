# The second request of a stalled TLS record undid a later delete

**Found by** a model tester. A `GET` and an upsert without a token shared a TLS record that stalled for 1 s. 5 of 5 ids that were deleted meanwhile returned.

**Cause.** `InputStalls` gave the stall only to the first request that ended in the record.

**Fix.** It applies to every request that starts in the read that completes the record.

**Test.** `HttpSecurityTest.stallOfATlsRecordAppliesToEachOfItsRequests`.

**Cost.** Each of those writes can be refused if its ids were written during the stall.

Any other pipelined request gets an earlier gap [as idle time](pipelined-writes-miss-gap.md).
