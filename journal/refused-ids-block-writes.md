# The refused ids of an outage blocked writes after it

- **Found by:** A model tester. It is a regression of [the limit on sessions](session-table-oom.md).
- **Symptom:** During a cell's outage, 30 clients each sent nine upserts of 100,000 points, 99% of them for that cell. Afterwards the healthy
  cluster, with 512 MiB heaps, refused every write.
- **Cause:** A partly admitted request keeps its other ids in its session, so that a retry can complete it. A session kept them for eight
  closed requests too. At the limit the shard refused even the request that would have released a list.
- **Fix:** A session forgets a partly admitted request when its client moves past it. A late duplicate is then abandoned: it changes
  nothing, and is answered as unknown. A request that releases a list is admitted up to 12/8 of the limit.
- **Test:** `ShardMemoryTest.nextWriteOfAClientReleasesTheRefusedIdsOfItsLastOne`.

## Still open

The last request of a client that never writes again keeps its list for 30 minutes. About 33,000 such ids per MiB of heap, counted up to
2 GiB, fill the sessions' memory, and new clients are refused until they expire. The expected failure is
`ShardMemoryTest.refusedIdsOfAClientThatHasEndedDoNotBlockNewOnes`.

Dropping an open request's list early would be safe, but the retry that its caller is promised could never succeed. A bitmap of rows would
be 64 times smaller. It needs a new form of log entries and snapshots, and was not tried.
