# Open: sessions inherited from 0.5.0 make an ID shard refuse all writes

- **Found by:** a model tester of [smaller memory limits](memory-limits-exceed-heap.md), which were reverted.
- **Symptom:** in the 30 minutes before an upgrade, many short-lived clients each wrote one batch to 0.5.0. After it, a long-lived Python client and plain HTTP
  writes fail with 503: `ID shard 202 holds 208416 bytes for the clients of the last 30 minutes`. No data is lost.
- **Cause:** 0.5.0 has no [byte limit for sessions](session-table-oom.md), so a shard can start above it. `SessionTable.hasRoom` refuses new clients at 8/8 or 9/8
  of the shard's share, and established ones at 10/8 or 11/8. The tester saw it with 1,900 clients, a 256 MiB heap, 256 shards and half of today's share.
  By calculation, today's share takes about 14 clients per MiB of heap on a node that holds all shards, and fewer for ID shard 0, whose sessions are larger.
- **Remedy:** by the code, the refusals end when enough sessions have expired, within 30 minutes, or after a restart with a larger heap.
- **Test:** `ShardMemoryTest.sessionsInheritedFromAnEarlierReleaseDoNotBlockAnEstablishedClient`, expected to fail. It covers only the established client.
- **No fix was attempted.** Admitting every session that does not gain a request would remove the bound on [refused ids](refused-ids-block-writes.md),
  and would not help a client with few requests in the shard, or a new one. Dropping sessions early could apply a retry twice.
