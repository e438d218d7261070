# Sessions inherited from 0.5.0 made an ID shard refuse all writes

- **Found by:** a model tester of [smaller memory limits](memory-limits-exceed-heap.md), which were reverted.
- **Symptom:** in the 30 minutes before an upgrade, many short-lived clients each wrote one batch to 0.5.0. After it, a long-lived Python client and plain HTTP
  writes fail with 503: `ID shard 202 holds 208416 bytes for the clients of the last 30 minutes`. No data is lost.
- **Cause:** 0.5.0 has no [byte limit for sessions](session-table-oom.md), so a shard can start above it. `SessionTable.hasRoom` refuses new clients at 8/8 or 9/8
  of the shard's share, and established ones at 10/8 or 11/8. The tester saw it with 1,900 clients, a 256 MiB heap, 256 shards and half of today's share.
  By calculation, today's share takes about 14 clients per MiB of heap on a node that holds all shards, and fewer for ID shard 0, whose sessions are larger.
- **Options:** admitting every session that does not gain a request would remove the bound on [refused ids](refused-ids-block-writes.md), and would not help a new client.
  Dropping sessions early could once apply a retry twice. With [dates](expired-sessions.md) and [the filter](undated-retry-applies-twice.md), it only makes a retry unknown.
- **Fix:** a leader that has no room for a request expires the least recently used sessions of other clients. They must have been idle for 2 minutes, unless the table is above 12/8 of its limit,
  which admissions do not exceed by more than one request. The next batch tells the followers how many remain, so it needs feature level 5.
- **Cost:** four bytes and their size in each batch. A table that is full of younger sessions still refuses new clients, now for at most 2 minutes after each session's last write.
- **Test:** `ShardMemoryTest.sessionsInheritedFromAnEarlierReleaseDoNotBlockAnEstablishedClient`.
