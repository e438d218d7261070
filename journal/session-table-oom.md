# Short-lived clients exhausted the heap

- **Found by:** A model tester of 0.5.0.
- **Symptom:** 7,600 clients that each wrote one batch to 256 ID shards ended a node with a 512 MiB heap.
- **Cause:** A session took 270 bytes or more in each shard, and only their number per shard was limited.
- **Fix:** A session with one request takes about 104 bytes, and the shards share its client id. The sessions of a node get a quarter of
  the heap, at most 512 MiB, divided among its shards. No session is dropped early. A full shard refuses new clients without a token,
  then other new clients (at 9/8), then sessions that would grow (10/8), and established ones last (11/8, or [12/8](refused-ids-block-writes.md)).
- **Tests:** `ShardMemoryTest.newClientsAreRefusedAtTheSessionLimitUntilSessionsExpire` and `sessionMatchesASortedMap`.
- **Cost:** A node that holds all 256 shards takes about 5,000 such clients in 30 minutes per 512 MiB of heap, and 20,000 from 2 GiB on.
  Refusals of new clients outlast the load, until sessions expire. The leader's heap decides for all replicas of a shard.
