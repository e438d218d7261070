# Write backpressure

## Problem
Upserts of dimension 1,536 into one pinned core ended in `OutOfMemoryError` after 160,000 points, and at dimension 4,096 in a checkpoint of
299 MB, above the WAL's record limit. Both directories then failed at every start. Separately, a write flood starved the queries of a small cluster.

| Cause | Change |
|---|---|
| The only limit on buffered rows was 131,072 rows per cell, whatever the dimension. ID shards and followers had none. | One limit in bytes per node, and a sixteenth of it per replica. Leaders refuse, and followers drop appends. |
| A store ran one task at a time, so a merge of 256 MiB blocked its flushes. | At half of either limit a flush without codes runs beside the merge, at normal priority. |
| Each of 64 shards allowed 8 MiB of waiting rows and 128 MiB of intents. | One queue per node, with a window per client. |
| Each group kept up to 64 MiB of log for a lagging member. | The longest logs are trimmed when their sum exceeds the limit. |
| A restart applies the whole log tail in one turn. | Above the limit, the event loop flushes by itself. No checkpoint is written until the buffer is small. |
| The record limit of 256 MiB protected nothing: recovery never checked it. | Removed. |

The first load now completes in 55 s without a refusal, and the two broken directories open in 17 and 10 s with the default heap (one run each). The first had 1.4 GB of WAL.
Replay still holds the log tail on the heap, so a tail near the heap's size needs a larger `-Xmx` once; see [wal-tail-prevents-start.md](wal-tail-prevents-start.md).

## Yielding to queries
| Option | Verdict |
|---|---|
| A smaller window | Not built. A closed loop saturates the CPU with any window that still lets 5,000 single writes/s through. |
| Refusing writes while queries wait | Not built. Writes would fail during every query overload. |
| A rate that follows the queries' delay and the indexing backlog, with a floor (chosen) | A flood waits in the queue, and the floor keeps ordinary writes out of it. |

On 3 one-core nodes with 4,000 queries/s, 12 Python connections upserted 500,000 points (1 million in the second row). One run per row:

| Version | Failed queries | Failed single writes | Query p99 (ms) | Points/s |
|---|---|---|---|---|
| 882d336 | 135,636 | 0 | Timeout | 13,500 |
| One throttle, rate times or divided by 1.25 per 100 ms | 0 | 133 | 1,040 | 13,500 |
| Small writes apart; paced handoff copies | 0 | 0 | 212 | 10,900 |
| Rate times 1.06 or 0.7; the seal waits for its replicas | 0 | 0 | 61 | 10,000 |

A request used to be admitted whole, so a batch of 8,192 rows was routed and applied in one turn. A round now takes about 900 rows.

The first queue polled every 10 ms and started whatever waited, between the write ticks. That went unnoticed by the tests and showed as 10 TCP
segments per write. The poll is now the tick.

## A full disk
A threshold on free space cannot help when another program fills the disk, so the node owns a reserve file and deletes it when a WAL write fails. On a full
700 MB tmpfs, three nodes restarted, answered and took 5,000 deletes in 0.9 s, and took upserts again 2 s after space was freed.

A full leader tries to transfer its groups only after it has refused a write, and at most every 2.4 s: when all disks are full, each attempt times out and blocks deletes meanwhile.

## Uncached ID shards
A lookup in a mapped file can wait for the disk on the event loop, on the leader and on every follower. An asynchronous `apply` would change the Raft core. Instead the
request or the append is held while a worker reads the same pages, which looks like a slow network to Raft. That costs a thread handoff, so it happens only for 10 s after the process
has had a major page fault. The first faults, up to 100 ms of them, still hit the loop. Only the segments of cells ask for huge pages, which made one fault read 4 MiB.

## Floods and failures in release 0.4.0
One run each, with `coppice bench --generate uniform --family drives`. No request failed.

| Cluster and load | Event | Query p99 | Writes |
|---|---|---|---|
| 3 one-core nodes on an 8-vCPU VM, 4,000 queries/s | `coppice import` of 500,000 points | 33 ms; worst second 672 ms | 10,000 points/s |
| The same | 12 Python connections upsert them | 61 ms; worst second 1,409 ms | 10,000 points/s |
| 5 nodes on a shared machine, 1,500 queries/s, 500 writes/s | Two pauses of 6 s and a kill | 4 ms | The slowest took 1.1 s, about one read lease |
