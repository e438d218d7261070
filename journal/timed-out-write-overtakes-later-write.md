# A timed-out write replaced a later one

**Found** by model testers of 0.5.0. Two voters of a cell were paused for 1.7 s. An HTTP upsert timed out, a delete of its id was
acknowledged, and the point came back. In 5 of 11 fault runs, a gateway that was cut off also retried a write for 10 s after its caller
had disconnected, and applied it last.

**Cause.** Only one client's sequences ordered writes. Nothing related a write to another client's, and the gateway outlived its caller.

## Fix

The rule: a shard admits a row only if every admitted write of its id started before an instant at which the row's caller still waited.

- Each `WriteReply` has a `WriteToken`: the leader's monotonic time and last log index. A request echoes one in its `WriteFence`. The
  token was issued before the call ended, so before any write that started later arrived. That needs no agreement of clocks.
- Each replica records, per id, the log index of the last write and a time by which it had started (`WriteOrder`). A new leader can
  therefore check the old one's tokens by index. The table is shared by a node's shards and bounded (`RecentWrites`). What a node has
  dropped or never applied counts as one write of every id, at the latest time that is possible, [unless the stored row rules that
  out](new-ids-refused-as-stale.md).
- The check is made at admission, after deduplication. A stale row is refused, and the Java client repeats it with the reply's token.
  `cancel` and `orTimeout` end that; a `get` that times out ends the caller's wait.
- A stale write keeps its turn for 300 ms while it fetches a token (`IdReservations`). Without that, a near client that wrote one id in a
  loop starved a client 100 ms away. With a turn for only the oldest write, eight plain HTTP writers of one id had 70% refused.
- The gateway knows only that its caller waited when the request was read, or when the request's `Coppice-Write-Token` was issued. It
  sends how much later it received the shard's token, and the leader subtracts that, with the margin for drift. This part relies on the
  gateway's monotonic clock, like a lease.
- The gateway starts no attempt after a reset. A closed connection looks like a half-closed one, so it gets 1 s of attempts, under the fence.

Without a token, a caller whose connection is open counts as waiting for 10 ms after the read. Otherwise plain writers of one id would
refuse each other whenever two gateways raced. A caller behind a proxy that gives up within those 10 ms is in the case of
[a delay before arrival](delayed-plain-write.md).

| Rejected | Reason |
|---|---|
| Reserve the ids of a write that waits for a probe | It fixes one reordering, but not a gateway or link that delays the write |
| Cancel on disconnect only | An attempt may be in flight, and a proxy keeps the connection open |
| A deadline that the shard enforces | A call can end before its deadline |
| Record the time of admission instead of the start | Each admission would make the whole queue of a contended id stale |

**Tests.** `LateWriteTest`, `WriteOrderTest`, `WriteSenderTest`, `HttpWriteOrderTest`. The history checker now orders an unknown write
before every write that starts after its call, so all simulations and chaos runs check the rule.

**Cost.**

- One more round trip, with the rows, after a conflict, a long idle time or a client's first write to a shard.
- A late write whose caller has gone delays other writes of its id by up to 375 ms.
- Each replica updates a hash table per row. It takes at most 1/32 of the heap, and 64 MiB.
- A plain HTTP write gets 503 for an id if a write that was read over 10 ms later overtook it.
  In a failover it can happen if another gateway wrote the id within
  6% of the failover's duration before, the margin for drift. While followers dated a write by when they applied it, not appended it, that was
  frequent.
- Added components in `WriteRequest` and `WriteReply`. Writes that pass through a client or node of 0.5.0 have no fence.
