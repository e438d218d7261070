# Replication to many read replicas

## Problem
A write is acknowledged only after every lease holder has applied it. If each entry went to each of 30 learners at once,
with a separate commit notice, 5,000 entries/s would need 600,000 messages/s from one leader.

## Options
1. *Committed entries only (built).* One append carries the entries and their commit, and the learner responds as soon as
   it has applied them. That halves the messages, and the learner syncs lazily, because no quorum waits for it.
2. *A tick that grows with the learner count (built).* With more than two learners, appends to them are at least 0.3 ms per
   learner apart. The leader thus has at most 3,333 round trips/s with learners, whatever their number and the write rate.
3. *A relay tree (not built).* It would add a round trip to each write, and a failed relay would stall the leases of its
   subtree. The measurement does not call for it.

## Measurement
38 nodes in one process on 6 shared cores, over loopback TCP, with 4 ID shards and a fixed membership. One cell took 5,000
upserts/s, each in two steps, and 500 queries/s, which kept a lease on every learner. Single runs of 10 s.

| Learners | Leader's event loop, cores | Without the tick | Write p50, p99 (ms) | Without the tick |
|---|---|---|---|---|
| 0 | 0.32 | 0.30 | 11, 38 | 10, 35 |
| 2 | 0.34 | 0.33 | 11, 29 | 11, 27 |
| 10 | 0.33 | 0.39 | 20, 52 | 13, 54 |
| 20 | 0.31 | 0.40 | 31, 117 | 20, 59 |
| 30 | 0.30 | 0.39 | 48, 116 | 29, 78 |

With the tick, the leader's CPU time does not depend on the learner count. The run without it did not overload the leader
either, which was unexpected: 4 shard leaders have at most 8 calls in flight, so their batches grew as latency rose. With
64 shard leaders nothing limits the entries in that way, and a message between machines costs several times as much. The
tick therefore stays, although it costs up to 19 ms at the median here. That case was not measured.

A relay becomes worthwhile if a round trip costs the leader more than about 150 us, or if writes to a cell with over 20
learners must stay below 50 ms.
