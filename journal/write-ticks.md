# The cost of a small write

## Problem
On 4 one-core nodes with 1 million points, 580 single writes/s and only 200 queries/s used 2.0 cores: about 3 ms of CPU
per write. The event loops took 1.34 cores and the WAL threads 0.48, for 3,170 syncs/s. The profile was flat. System calls
were 46% of it, and no Java method exceeded 2%: every step ran after a wake-up, with cold caches.

All figures are from a shared machine whose load varied, so the counts of syncs and sends are more reliable than the
CPU times.

## Roofline
The work that a write cannot avoid is 7 or 8 copies of 300 bytes, a few hash lookups and one routing: under 20 us. A bulk
import, which amortizes everything else, costs 60 to 90 us per vector. One `fdatasync` costs 165 us of CPU in a C loop,
and one message about 35 us at both ends together. An unbatched write has 7 to 11 syncs and over 30 messages. Both are
per node, not per group, so the only large gain is to let the writes to all groups share them.

## Options
| Option | Result |
|---|---|
| A tick for every hop (send and sync only every P ms) | Not built. A move has 12 hops, so 50 ms allows P = 3 ms, in which 1.7 writes arrive. |
| A tick at the start only, in phase on all nodes (chosen) | The writes of one tick stay together through all hops. |
| Replicating at once to a majority only | Not built. With ticks, each peer gets a message anyway. |
| Preallocated WAL files | 112 instead of 165 us per sync in the C loop, and 101 us with `O_DIRECT`. Rejected at first, because that is 1% of a core per node; [built later](#padded-files-and-one-period) for its latency. |

The variants were switched within one run, at 4,000 queries/s of `blobs` and 580 writes/s. Sends include about 1,000/s for
queries. All rows already have the changes under "Fewer messages".

| Write tick | Other ticks | Syncs/s | Sends/s between nodes | WAL threads, cores |
|---|---|---|---|---|
| None | | 3,200 | 7,900 | 0.54 |
| 24 ms | | 1,320 | 4,510 | 0.37 |
| 24 ms | Sync every 4 ms | 610 | 3,900 | 0.26 |
| 24 ms | Sync and cell proposals every 4 ms | 630 | 3,970 | 0.27 |
| 24 ms | Sync every 4 ms; messages wait 1 ms | 680 | 4,030 | 0.26 |
| 24 ms | Sync every 6 ms | 630 | 4,160 | 0.24 |
| 48 ms | Sync and cell proposals every 4 ms | 420 | 2,980 | 0.17 |

The write tick alone gained less than expected. The nodes' timers differ by up to 2 ms and a sync takes 0.6 ms, so each
step of a batch broke into three or four syncs. The sync tick joins them again. Delaying proposals or messages as well
gained nothing, and was removed.

## When to wait
A tick only helps where CPU time is scarce, and it slows a client that writes sequentially. A node therefore used ticks
only while its scans take 5% of a core and it receives 40 writes/s. The period (12, 24 or 48 ms) is the shortest in which the
cluster starts 32 writes, so 5,000 writes/s wait at most 12 ms. Lease reads never wait for a tick.

## Fewer messages
These were not measured one by one; the counts are asserted by tests or follow from the protocol.

| Change | Gain |
|---|---|
| Commit notices that no lease holder needs, and early lease renewals, wait up to 24 ms for another message | An ID shard entry needs 2 messages per follower instead of 4 |
| A follower of three voters confirms its own read request | A lease renewal or ReadIndex takes 2 messages instead of 6 |
| Recent Raft traffic from a majority of a cell's nodes replaces the quorum probe | 6 messages and 2 round trips for each write to a cell that had none in 400 ms |
| Both vectors in one leaf: one cell entry | Half the cell cost of a small update |
| A lease read flushes the Raft node only if a renewal is due | One Raft pass per query |

## A mistake in the self-confirmed lease
A follower that confirms its own lease must tell later leaders of it. At first it extended its lease horizon with each
request. Its unanswered requests to a paused leader then made the next leader wait a full lease after the election, and
writes resumed after 1.8 to 1.9 s. It now extends the horizon when the grant arrives, and ignores a grant from an earlier
term: 1.1 to 1.3 s.

## Tried and removed: followers that commit by themselves
With three voters, an entry that is durable on the leader and one follower is committed. Sending the leader's durable
index lets a lease holder apply it one round trip earlier, which is one of five in an insert. The Raft simulation then
failed within 7 seeds: a ReadIndex read could miss an entry that a follower had already served. Holding such reads until
the leader commits would repair that, but would also stop reads while the followers' disks are full.

## Shorter ticks for a lower write p99

The goal was a write p99 of 50 ms at 5,000 writes/s under queries. The variants were switched on one running cluster of 4
one-core nodes with 1 million `drives` points. Other jobs kept all 32 vCPUs busy and shared the disk, whose `fdatasync` had a p99
of 4 to 10 ms. Phases lasted 4 to 6 s, so single values are noisy.

`moving-cell` without a split, 4,000 queries/s. Each entry is the median and range of the write p99 in ms; the variants with
three or more runs alternated.

| Write tick, sync tick (ms) | Runs | `grow` | `shrink` | `rewrite` | `move` | Cores, mean |
|---|---|---|---|---|---|---|
| 12, 4 (before) | 5 | 69 (62-90) | 59 (39-84) | 113 (96-146) | 113 (92-120) | 3.1 |
| 12, 2 (chosen) | 4 | 53 (45-56) | 43 (34-194) | 81 (75-105) | 121 (79-147) | 3.2 |
| 12, 1 | 3 | 53 (48-66) | 48 (34-65) | 101 (87-109) | 80 (71-94) | 3.2 |
| 6, 2 | 1 | 45 | 51 | 106 | 86 | 3.3 |
| None, 2 | 1 | 71 | 32 | 85 | 108 | 3.4 |
| None, none | 1 | 71 | 32 | 104 | 75 | 3.6 |

The guess that the write tick causes the tail was wrong at this rate. Without it the p99 is no better, because the saved wait
returns as queueing. Timers in the nodes showed that a commit takes 8 to 10 ms at the median, of which the sync is 1.5 ms and the wait
for the sync tick about 5 ms; a move has three commits in sequence. The shorter sync tick takes about 2.5 ms from each. The rest of the tail
is a sum of stalls on any of the nodes involved: syncs of 20 to 50 ms, GC pauses of 7 to 18 ms, and cores that are 80% to 90% busy.
With 64 shards, a tick's 60 writes still need about 40 shard entries, so little of the Raft work is shared.

Steady `drives`, 12,000 queries/s and 580 writes/s, two alternating runs:

| Write tick, sync tick (ms) | Write p99 (ms) | Cores |
|---|---|---|
| 48, 4 (kept) | 74, 85 | 2.5, 2.6 |
| 24, 4 | 68, 69 | 2.9, 3.0 |
| 24, 2 | 84, 68 | 3.0, 3.0 |
| 12, 2 | 66, 53 | 3.0, 3.0 |

Here a shorter tick costs 14% to 18% more CPU for 10 to 20 ms, so the long one stays. The cost was measured as CPU time at a fixed
rate, not as the highest query rate.

## A write for 0.25 ms

The goal was 0.25 ms of CPU per write at 5,000 single writes/s. Variants were switched on one running cluster of 7 one-core nodes on a quiet
8-core VM: one cell of 50,000 points, every write an overwrite, 300 queries/s. The figures are all CPU time of the nodes per write, in two
alternating runs of 7 s.

| ID shards | Write tick, sync tick (ms) | Other | CPU per write (us) | TCP segments per write | Write p99 (ms) |
|---|---|---|---|---|---|
| 64 | 12, 2 (kept) | | 579, 587 | 4.9 | 45, 47 |
| 64 | 20, 2 | | 549, 516 | 3.7 | 55, 57 |
| 64 | 20, 4 | | 577, 518 | 3.7 | 54, 50 |
| 64 | 20, none | | 501, 566 | 3.9 | 49, 45 |
| 64 | 20, 2 | Thrifty | 469, 544 | 3.7 | 54, 63 |
| 64 | 30, 3 | | 365, 367 | 3.0 | 51, 65 |
| 64 | 30, 3 | Thrifty | 429, 383 | 3.0 | 66, 68 |
| 16 | 20, 2 | | 425, 428 | 3.6 | 48, 47 |
| 16 | 20, 2 | Thrifty | 441, 415 | 3.2 | 53, 49 |

*Thrifty* sent a shard's entries at once to only two of its four followers, to the others every 60 ms, and to all if a commit took 8 ms. It was a
prototype of 20 lines in `Replication.sendAppends`. It gained nothing: the messages are per pair of nodes, and almost every pair
has some other group's entry to carry. A sync linger of 1 ms instead of the sync tick, under 12,000 queries/s, cost 20% more WAL CPU and was otherwise
the same, so it would delete nothing but the alignment.

**Roofline.** The profile is flat: of the event loops' 230 us outside scans, sockets take 63, the Raft passes with both state machines 59 and the codec
30, and no Java method has more than 4. Another 100 us are wake-ups that the sampler does not see. The cost is per tick rather than per write: about 50 ms
of CPU for one round of all-to-all appends, acknowledgments and syncs. So 0.25 ms needs about 200 writes per tick, or a tick of 40 ms, and two commits then
put the p99 far above 50 ms. With ID shards of five voters, the two targets exclude each other on these machines.

With 16 nodes on 7 cores every variant saturated the machine, at 1.1 to 1.4 ms per write and 7 to 9 segments, so that says only that a round costs more with more pairs of nodes.

Shipping each segment to the read replicas was not built. Builds cost about 22 us per write and replica, of which writing and verifying the file, which
a receiver would still do, is about a third.

### The whole burst

`tools/write_burst.py` of release 0.4.0, seeds 2 to 4, alternating on the same VM, whose speed varied by a third. Both builds were 82% to 89% busy.

| Build | CPU per write (us) | Write p99 (ms) | Query p99 (ms) | Worst second (ms) |
|---|---|---|---|---|
| 882d336, 64 shards | 598, 565, 593 | 225, 311, 196 | 42, 74, 41 | 102, 220, 96 |
| 16 shards, frozen handoffs, low-priority planning | 563, 512, 577 | 132, 152, 132 | 24, 46, 39 | 48, 1,368, 573 |

The changes were not separated. The worst seconds came some seconds after the first split, and their cause was not found. In an earlier
pair of runs 256 shards took 6.1 cores in the burst and 16 took 5.6.

## Padded files and one period

Timers in the nodes showed a commit at 6 to 8 ms, and `fdatasync` with a p99 of 8 to 11 ms. Every append changed the file's size, so each sync
committed the file system's journal, which the segment files share. Judging preallocation by its CPU time alone had been the mistake. The
WAL now writes 512 KiB of zeros ahead of small batches. Recovery needed no change: zeros are an invalid entry, like any torn tail.

Variants were switched every 8 or 10 s on one running cluster of 6 one-core nodes on an 8-core VM. Each entry lists two runs.

| Padding, write tick, sync tick (ms) | Write p99 at 5,000 writes/s (ms) | Cores | Write p99 at 580 writes/s (ms) | WAL threads, cores |
|---|---|---|---|---|
| No; 12, 2 or 48, 4 by the rate (before) | 88, 107 | 5.38, 5.64 | 84, 71 | 0.23, 0.19 |
| Yes; the same | 46, 51 | 5.11, 5.37 | 75, 69 | 0.18, 0.15 |
| Yes; the same; a scheduler slice of 0.1 ms for the WAL thread | 58, 52 | 5.42, 5.52 | 73, 69 | 0.17, 0.15 |
| **Yes; 24, 2** | 60, 52 | 5.21, 5.17 | 47, 70* | 0.26, 0.35* |
| Yes; 24, none | 60, 43 | 5.12, 5.04 | 54, 166* | 0.35, 0.42* |
| Yes; none, none | 45, 44 | 5.79, 5.70 | 31, 58* | 0.61, 0.58* |

The first load is 20,000 `drives` queries/s, the second 14,000 of `towns`. The last three rows also had shorter
scheduler slices. An asterisk marks a period in which the host slowed down.

Without a write tick the cluster needs half a core more, so a group-commit linger alone cannot replace it. One period of 24 ms serves both rates, and
the choice among three periods is deleted, with its estimate of the cluster's write rate. A shorter slice (`sched_setattr`) lowered the p99 of a WAL
commit from 8 to about 5 ms, but not that of a write, and was not kept.

At 580 writes/s the shorter period costs about what the padding and [rarer flushes](hot-writes.md) save. On 4 nodes at 24,000 `drives` queries/s, the old
and new settings took 3.97 and 3.96, 3.96 and 3.97, 3.87 and 3.89, 3.78 and 3.77, and 3.89 and 3.94 cores in adjacent periods. Those nodes were nearly
saturated, which compresses any difference; the median query latency was no higher.
