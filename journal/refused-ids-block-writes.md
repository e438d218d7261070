# The refused ids of an outage blocked writes after it

- **Found by:** A model tester. It is a regression of [the limit on sessions](session-table-oom.md).
- **Symptom:** During a cell's outage, 30 clients each sent nine upserts of 100,000 points, 99% of them for that cell. Afterwards the healthy
  cluster, with 512 MiB heaps, refused every write.
- **Cause:** A partly admitted request keeps its other ids in its session, so that a retry can complete it. A session kept them for eight
  closed requests too. At the limit the shard refused even the request that would have released a list.
- **Fix:** A session forgets a partly admitted request when its client moves past it. A late duplicate is then abandoned: it changes
  nothing, and is answered as unknown. A request that releases a list is admitted up to 12/8 of the limit.
- **Test:** `ShardMemoryTest.nextWriteOfAClientReleasesTheRefusedIdsOfItsLastOne`.

## Clients that never write again

Their last request kept its list for 30 minutes. From feature level 3 on, the content hash fixes the order of a request's rows, so the log
and the session store one bit per row instead (`RefusedRows`). Tests: `BatchBuilderTest.partlyAcceptedRequestsLeaveRoomForOtherWrites`
and `retryAcceptsExactlyTheRemainingRows`. It costs nothing at run time.

## Very many refused rows

These requests could still fill the sessions' memory, at about 2 million rows per MiB of heap, and new clients were then refused for 30 minutes.
Such a session now [expires after 2 minutes](inherited-sessions-block-writes.md) if its memory is needed. That is twice the longest timeout, so a waiting caller keeps its retry.
Test: `ShardMemoryTest.refusedIdsOfAClientThatHasEndedDoNotBlockNewOnes`.
