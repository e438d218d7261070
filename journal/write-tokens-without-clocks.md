# Write tokens without clocks

**Problem.** A token must prove that a caller still waited after every admitted write of an id had started. In 0.6.0 three steps of that proof
converted durations between clocks: the age of an HTTP token, the time from the caller's wait to the gateway's shard token (`lateNanos`), and the
leader's subtraction of it. Pause detection patched some cases. A model found the dependence by reading. Four simulator tests then showed a late write
winning on the old code: with a gateway's clock stopped, without a precondition, with a `client_id` whose session had expired, and with a `WriteIdentity`
against its own client's later delete.

**Rule.** Only a chain of messages proves order. The leader numbers its events with a counter, and an HTTP token stands for the shard tokens that its
issuer had received before issuing it. [The protocol page](../docs/protocols/write.md) describes the result.

## What an HTTP token holds

None of the rejected options was built.

| Option | Verdict |
|---|---|
| All shard tokens, in the token itself | About 1 KB on every response at 256 shards even with only log indexes, and 0.6.0 could not parse it |
| One Lamport clock for the cluster | A lower value does not prove an earlier event, which is the direction needed |
| A counter of the directory | Puts the directory on the data path |
| Ask every shard before each token | 256 round trips per response |
| **A counter of the issuer, which keeps a history per shard** | Chosen. It has the 48 digits of 0.6.0, and costs one lookup if another node gets the write, as the clock reading did. |

The history alone is safe, but often stale. Four additions remove the 409s of ordinary use:

- A redirect first asks the write's own shards.
- A lookup also returns the issuer's other new shard tokens. Otherwise a caller that writes id X through A, Y through B and X through C is stale against itself.
- A replica records each batch that it applies. With up to five nodes, every node thus follows every shard without a message.
- A snapshot stores where its last write is. I had not expected to need that. Without it, a replica that started from a snapshot assumed writes up to the first
  batch that it applied, and the test with 600 sequential writes through eight nodes got a 409.

## Contention with three attempts

A redirected caller has no client id, and gets three attempts. With the clock tokens, 8 such callers of one id got 409 for 23 of 200 writes, and for 69 with equal bodies.

| Option | Result |
|---|---|
| Key the turn by the write's content | Not built: callers with equal bodies, such as deletes, would take each other's turns |
| Let the token carry the write's start | Not built: a caller may reuse a token for a later write, which would then claim too early a start |
| A random turn key in the redirect's token | 2 callers succeed; 8 and 32 still fail, because each predecessor makes the new token stale again |
| Also delay every stale reply until its turn | Not built: callers that never retry would hold the id for 300 ms each, one after another |
| **Delay only the second stale reply** | Chosen. 32 callers complete 30 writes each. |

## Release 0.6.0

Its Java client sends a token from its caller's wait, and a later one with `lateNanos`. At feature level 4 only the first counts. One case remains that no node can
see: that client picks the first token by comparing two readings of its clock, so if the clock stands still, a token from just after the wait passes as timely.

I first meant to ignore `lateNanos` at every level. But a busy 0.6.0 gateway keeps only its latest token per shard, which is always too late, so it could write
nothing to a restarted leader. Below level 4 the counter therefore keeps up with the clock, and the leader still subtracts. The field also stays on the wire, where a
positive value tells a leader of either release that no better token will follow. A 0.6.0 leader has no request for a token, so a refresh is then a write whose only row is skipped.

A rolling upgrade of four nodes failed none of 4,683 writes of the 0.6.0 Java client, 4,697 of the new one, 4,467 of the 0.6.0 Python client and 573 redirected ones (one run).

## Sequences and a client's own writes

Sequences now only deduplicate, so the tables of expired sequences and the 30 minutes of refusals after a rebuild are gone. Sessions still expire by the leader's
clock. A retry whose session has expired can apply a second time while its caller waits. So that a clock jump alone does not cause that, a shard keeps its last 32 small sessions.

Sending a client's writes of one id strictly one after another would replace `OrderedShardWrite` and `OverlappingWrites`. I did not build it: a write that waits for a lost cell
would block a later write of its id to a healthy one, and a burst to one id would need a commit per write, where skipped rows need none. Writes with a `WriteIdentity` now use those classes too.

## Cost

Three nodes with 256 ID shards on four cores, three alternating runs of 1,000 sequential single-point writes over 200 ids. The machine had a load average of 30 to 50 from other
work, and the new build also lacked read leases, so only the counts and the largest difference mean anything.

| Median latency in ms | 0.6.0 | Counters | 409s per 1,000, before and after |
|---|---|---|---|
| Token of the last write, one node | 6.1, 9.4, 6.0 | 5.0, 9.3, 5.0 | 0; 0 |
| The same, random nodes | 7.3, 9.1, 6.5 | 6.1, 10.8, 6.6 | 0; 0 |
| No token | 6.6, 6.6, 8.2 | 7.2, 12.3, 8.1 | 0; 0, with one redirect each |
| Token of a `GET` from a random node just before | 6.2, 7.4, 8.9 | 6.2, 11.8, 6.8 | 0; 10, 7, 9 |

With eight nodes (one run), the last row had 37, and the first 30: another caller had written its ids through other nodes, and the gateway had not heard from those shards since.
That is the real price. A clock could tell that those writes were old; a counter cannot. A caller with the header can get one 409 per shard for them.

32 threads of one Java client completed, in thousands of writes per 15 s, 27.4, 26.5 and 14.3 on 0.6.0, and 16.2, 16.5 and 22.3 after. Because that looked like a loss, I
repeated it with the build just before this change, at a load average of 50 to 65: 8.7, 11.5 and 18.1 on 0.6.0; 7.5, 15.5 and 4.7 before; 9.2, 16.5 and 8.6 after. The noise exceeds any
difference, so this needs a quiet machine. The Java path sends the same messages as before, 12 bytes longer. Failover time was not measured.
