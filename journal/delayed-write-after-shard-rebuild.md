# A rebuilt shard applied a delayed duplicate

**Found** by a model tester of 0.5.0: 135 s after `recover` had rebuilt an ID shard, sequence 1 of an HTTP caller replaced its sequence 2.

**Cause.** The new shard has no sessions, and refused writes for only 2 of the 30 minutes for which a session orders them.

**Fix.** A [fence](timed-out-write-overtakes-later-write.md) from before the rebuild is stale for every id. For 30 minutes, the shard refuses
a write that has a `client_id` that it does not know and no token. Copying the sessions of a surviving replica would not do: it may lag, or not exist.
The leader knows of the rebuild from its term. A stored marker came first, but the checkpoint of a 0.5.0 replica lacked it.

**Tests.** `SessionTableTest.rebuiltShardRefusesUnknownClientsFor30Minutes`, `WriteOrderTest.rebuiltShardIgnoresTheLogIndexOfItsPredecessor`.

**Cost.** Such callers, including the Python client of 0.5.0, get 503 from a rebuilt shard for 30 minutes instead of 2. The shard commits an
empty batch each minute meanwhile, to advance its clock.

**Open.** A model tester found that `recover` and `status` announced only the two minutes. Both now name the 30, but `status` is healthy after the first
two. The refusal itself stays. The shard cannot tell a delayed sequence 1, whose caller has since had sequence 2 acknowledged, from a new write:

| Considered | Why not |
|---|---|
| Admit writes of ids that are unchanged since the rebuild, or absent | Sequence 2 precedes the rebuild, and may be a delete, which leaves no row. |
| Admit a request whose `Coppice-Time` follows the rebuild | Write order would depend on the caller's wall clock. |
| Admit a repeated request, or a higher sequence | Several attempts and sequences can be delayed. |
| Take over the sessions of the survivors | Safe only if they provably have every commit, so a lost majority usually excludes it. Not built. |

`RebuiltShardClientTest.callerWritesOnceTheReadOnlyPeriodHasEnded` is expected to fail.
