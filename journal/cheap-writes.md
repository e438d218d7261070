# Cheaper live writes

## Problem
580 single writes/s took about a fifth of four one-core nodes, and a flood of writes failed requests. The goals, against 0.6.0: two thirds of the CPU time and half
the p99 for single writes, a third for batches, 100 us for a hot write, and a query p99 of 25 ms beside 40,000 writes/s.

**Method.** Four one-core nodes with 300,000 or 400,000 `drives` points and 16 ID shards, on a 32-vCPU machine whose other cores and disk were busy. A Java client sent evenly spaced
queries and writes (half inserts, a quarter moves, a quarter deletes), mostly from the nodes' own cores. The cost of a write is the CPU time of all threads but the compilers, minus that of
the preceding phase without writes. Phases lasted 1.5 to 4 s, in warm processes. Variants were switched in the running cluster, in three to five rounds. Only the flood runs checked answers.

That difference understates the cost on a busy node, whose queries share more work as its turns get longer. It flatters 0.7.0 more than 0.6.0, because reads without leases have more to share.

## Profile and roofline
At 12,000 queries/s, in us per write over all nodes. The second column has the first five changes below.

| Work | Before | After |
|---|---|---|
| Log thread: `fdatasync`; the rename; writes and wake-ups | 231; 46; 98 | 181; 0; 112 |
| Raft passes, with the next three rows | 420 | 259 |
| Applying to ID shards; to cells | 109; 56 | 72; 42 |
| Commit positions | 67 | Under 23 |
| The roles' polls | 58 | 29 |
| Admission | 73 | 36 |
| The codec, wherever it runs | 165 | 111 |
| Slower scans | 53 | 141 |

Sockets hardly showed, because the messages leave with those of queries. The slower scans are a noisy difference of two large numbers.

The same Java code costs about 90 us per write at 5,000 writes/s. At 580 it runs once or twice between two scans, with cold caches. A tick of 24 ms has 14 writes and three commits in
sequence, so four nodes need 12 syncs, at 120 us in a C loop and about 200 in the node. That is 170 us per write, and **260 us with warm code**. The busy nodes now take 500 to 660.

## Changes
| Change | Gain by itself |
|---|---|
| The `/dev/shm` files are mapped. A checksum makes a torn block count as missing, which answers the objection about [two processes](write-relays.md). | At least 44 us |
| `synced-N` is renamed once per 100 ms, and at once for a sole voter. Any other log that has lost its end is an old disk to the restart rule, as it was after a power loss. | 46 us |
| The probes of one turn release their writes together. Before, a shard proposed its first write alone, and the second waited for that commit. | 1,011 to 944 us; 17% fewer wake-ups of the log thread |
| An entry marks the ids that are absent, and a shard inserts without a second lookup | Lookups 50 to 31 us |
| No quorum evaluation while all voters are within their deadlines; loops in place of streams | Polls 58 to 29 us; admission 73 to 36 |
| A sync tick of 4 instead of 2 ms on busy nodes | 522 to 467 us, at the same p99 |
| A write tick of 12 ms and no sync tick on nodes with spare CPU time | p50 23 to 12 ms and p99 41 to 25, for 1,341 instead of 944 us |
| No object per write in the order table, and one charge per 8 KiB of departures | A node after floods had 660,000 such objects. The collector's time was not compared. |

The pacer first judged the load by the event loop alone. A hot write then cost 146 to 193 us, against 142 to 165 in 0.6.0, because the log thread and the builds did not count.

## The flood
A flood failed queries and writes for two reasons. A client's session was an array that every replica copied for each write, and it held all requests since the oldest open one.
And up to 50,000 requests waited on the nodes, survived their collections, were refused after 2 s and came again. The collector took 0.5 of three cores.

The session now grows in place, and the excess waits in the client. The collector then took 0.17 cores and no request failed; the two were not measured apart.

| Window in the client | Result |
|---|---|
| A fixed number of open requests | Not built. Writes to a lost cell would fill it. |
| Requests since the latest one that has ended, first in, first out | `BlockedWriteTest` failed: 4,000 writes of one id kept another write waiting |
| **The same, but every eighth is the newest, and the window advances by itself while few requests end** | Passes |

The throttle now yields at a query delay of 3 instead of 5 ms, which was not measured alone. **The p99 of 25 ms was missed**: 30 and 45 ms from another process. The nodes' pauses take 6 to 25 ms.
Twice, two generators were by mistake writing the same ids at once, and so reported wrong answers and lost writes. Those runs are left out; the others had none.

## Python
The client divided every write among its four streams, so 100 rows took four requests with an entry in every ID shard. A write now uses one stream per 1,000 rows.
The median of 100 rows fell from 20.0 to 13.4 ms, and the client's CPU time from 6.1 to 1.6 ms.

## Not kept, or not built
| Idea | Result |
|---|---|
| The probe beside the intent's commit, with an abort | Not built. Without any probe, the p50 fell by 1 to 2 ms and the p99 by 3 to 6. A concurrent one keeps its messages, and needs an undo in the shard. |
| A probe from one of the cell's voters counts as that voter's confirmation | 522 against 548 us and no lower p99, which is noise. Removed. |
| Lazy delivery to followers outside the quorum | Not built. On four nodes every node syncs for some other group anyway, and sockets cost little. It was not tried on many nodes. |
| A write tick of 48 ms | 720 instead of 948 us, but a p99 of 78 instead of 43 ms |
| Ticks of 6 ms for both writes and syncs | 1,094 us and 37 ms; no better than 12 ms with a sync tick of 4 |
| `O_DIRECT`, `O_DSYNC`, or padding in small writes | 57 to 88 us per sync in a C loop, against 66 to 76. The exits to the hypervisor dominate. |
| [A generated codec](record-codec.md#generated-classes-with-cold-caches) | No gain |

## What is missed
[The manual](../docs/write-performance.md#measurements) has the final runs.

- **Single writes** cost 0.62 to 0.74 of 0.6.0 at 16,000 queries/s, and 0.76 to 0.99 at 4,000. Their p99 has not halved: the short tick halves it on a quiet disk, but costs the CPU time that a busy node lacks.
- **Batches** cost as much as before. Their profile is flat, with builds at a quarter. Each voter builds the same segment, so only shipping segments could come near a third.
- **A hot write** costs 135 to 146 us at 8,000 queries/s, and 59 to 105 at 14,000. All scans together, of which 40% were hot, took 1.02 to 1.20 times as long. The hot ones were not timed apart.

## Two full-disk tests depend on timing
Commit ff6e8241 scheduled the write queue's poll after the start of writes instead of before it. That changed the timing of simulated runs, and two tests failed:

- `FullDiskTest.logIsTruncatedAlthoughBufferedRowsExceedTheReserve`: two of three logs stalled, and a lookup failed after the third node's restart.
- `FullFollowerTest.deletesLeaveSpaceToTruncateTheLog[5]`: an upsert ended with unknown outcomes instead of a refusal for lack of space.

Commit 55706595 restored the order, and both pass. Each failure showed a [defect on full disks](two-full-disk-failures.md), which was fixed later.
