# Write relays, and a simulator that shows why they are needed

## Problem
On 1,001 nodes a hotspot with 5,000 writes/s failed 6% to 26% of the queries. A calculation named two causes: the leader's link, which fed every read replica,
and its CPU, which read a probe and a write from each of 256 ID shard leaders. The simulator could show neither. Its bytes were free, and it had 16 ID shards.

## The model
`HotspotScenario` ([manual](../docs/simulation.md#hotspots-at-scale)) charges each message, byte and sync, and shares a node's outgoing bandwidth among its connections
in round-robin order. One queue for the whole link would have delayed pings by seconds, which TCP does not. The costs are off in all other tests, whose
random streams therefore did not change.

All runs below are single runs of 1,000 nodes and 2,000 clients, with seed 1, a ramp of 10 s and a tenth of the other queries. A simulated second took 20 to 90 s,
so they were stopped early, and the ramp is six times as steep as the one that the project aims at. With so few other queries, most connections are still
closed when the hotspot starts, so the model overstates the handshakes.

*Before* is eb91bec8, with read replicas. *After* has the write relays and the first version of the [caches](caches.md). The leader's figures are of the phase's last second.

| Network, build | Phase | Failed queries | Failed writes | Worst write p99 (ms) | Leader: CPU, MB/s, write messages/s |
|---|---|---|---|---|---|
| Tunnel, before | Ramp, 10 s | 33,017 of 654,000 | 0 | 1,451 | 91%, 70, 1,126 |
| | Jump, 12 s | **980,686 of 1,340,000** | 8 | 7,114 | 100%, 70, 436 |
| | 10 nodes killed, 1 s | 100,312 of 126,000 | 236 | 9,060 | 98%, 70, 147 |
| Tunnel, after | Ramp, 10 s | **153,813 of 458,000** | 0 | 1,846 | 100%, 70, 151 |
| | Jump, 3 s | **272,632 of 321,000** | 1,399 | 4,429 | 100%, 43, 362 |
| Ethernet, before | Ramp, 10 s | 923 of 743,000 | 0 | 202 | 70%, 133, 9,671 |
| | Jump, 6 s | 0 | 0 | 1,124 | 80%, 183, 9,453 |
| | 10 nodes killed, 2 s | 0 | 0 | 91 | 81%, 174, 9,512 |
| Ethernet, after | Ramp, 10 s | 6,691 of 746,000 | 0 | 367 | **14%, 5, 708** |
| | Jump, 5 s | 0 | 0 | 2,198 | 77%, 321, 194 |

Before, the tunnel fails as calculated: the leader's link is full from the ninth second on. On Ethernet the leader survives, but reads 9,700 write messages per second.
At the end of the ramp, relays and caches cut its CPU time to a fifth, for a write p99 of 87 instead of 79 ms.

**The first caches were worse while they started.** The voters are saturated by scans, pings and handshakes, so the copies are late. Each ready cache is then flooded by the clients' pings and
handshakes, and those that are relays answer late. Caches apparently turn to the voters for their entries then: on the tunnel all three voters' links were full, and on Ethernet the leader sent 321 MB/s.

**A wrong model first.** In the first run with caches almost no hot query was answered. The simulated cells are small, so their chunks were 16 KiB, and that size also limited a
reply to a cache. No cache could follow 5,000 writes/s that way. `maxPullBytes` is now a size of its own.

## Options for the writes
| Option | Result |
|---|---|
| The relay concatenates the writes into one `CellWrite` | Rejected. A reply names fenced *ids*. A deposed shard leader's write of an id would fence its successor's write of that id, and the shard would halt as rolled back. |
| **The relay sends a list, and the leader handles each write as a request** | The fences and limits need no second implementation. The leader's work per write remains, but no longer per message. |
| A probe and a batch per relay every 8 ms, handled on arrival | 96 nodes, tunnel: 1,986 messages/s at the leader, which was 95% busy. The simulated clocks drift apart, so each batch had its own entry, sync and probe round. |
| **One message per relay every 12 ms, handled on a tick of 6 ms** | 40 nodes: 699 messages/s and 80%, with the node's own ID shards and 400 hot queries/s. 1,000 nodes on Ethernet: 704 messages/s and 12%. The two changes were not measured apart. |
| Repeating a call after a timeout | Not built. A slow leader would get each call several times, and finally from all senders directly. The sender pings the relay instead. |

On 40 nodes the write p95 was 132 ms, 144 ms with a paused relay and 164 ms with a killed one, and no write failed. The p99 rose from 149 to 554 ms. That is about an election timeout,
and every relay there also leads some ID shards.

Small clusters use no relays, so the seeded fault simulation never reaches them. With their thresholds removed by hand, seeds 7000 to 7199 passed, and relayed 44,122 calls.
Relays have not run on real processes.

## One entry per turn
An entry applies its watermarks before its changes. The leader therefore adds the watermarks of all writes of a turn to its filter before it checks any of them. Otherwise an insertion
could pass the filter, be ignored when the entry is applied, and still have its removal applied. The gain of merging was not measured alone.

## What a hot write costs on real processes
Five one-core nodes held a million `drives` points, at 9,000 queries/s and 5,580 writes/s. They were saturated, and other jobs loaded the machine. One profile, by `perf`:

| Work | us per write, over all nodes |
|---|---|
| Segment builds and their files | 101 |
| The WAL thread | 52; it takes as much time at 580 writes/s |
| Applying to five replicas of the ID shard | 48: rows 19, sessions 9, decoding 7, write order 5 |
| Raft passes, apart from applying | 36 |
| Applying to the cell's copies | 27 |
| Admission | 25 |
| Commit positions in `/dev/shm` | 11 |

That is 300 us before sockets and the message codec. **The goal of 100 us was missed.** No item outside the builds exceeds a sixth, and eight or more copies apply each write at 5 to 10 us each,
so the present replication allows no less than about 75 us before any message, sync or build. Rows scanned per query rose from 4,400 to 12,000, mostly because the region gets denser.

| Idea | Result |
|---|---|
| Encode entries in a reused buffer; intern a client id once; no sampling of Netty's buffers | Kept. The profile had 9, 3 and 2 us per write for them. That is below the noise of a run, so no gain was measured. |
| Map the `/dev/shm` files | Built and removed. It would save about 7 us. But two containers may share one file, which is safe only because each block is written by one atomic call. |
| Rename `synced-N` only for sole voters | Not built. It saves 5 us, and weakens the detection of a damaged log. |

On the same nodes, 580 writes/s alone added 0.9 cores besides compilation: 0.5 on the event loops and 0.34 on the WAL threads. That cost is [per tick](write-ticks.md), and is unchanged.

## The split of a hot cell
Under that load a split took 22 to 37 s from its order: 8 to 14 s for the plan, and 12 to 23 s for the copy and the warm-up, which in one run reached its timeout of 10 s. The plan needs 1.3 s of CPU time in a new
JVM, with as much again for the compilers, and 0.5 s when warm. Cold code is not the cause, because a node's second and third plans took as long as its first. The plan and the builds
run at low priority, and a saturated node has no time for them.

| Option | Result |
|---|---|
| A quarter of the sample | 0.9 instead of 1.3 s when cold. Not kept, because it finds fewer clusters. |
| The plan, the classification and the builds at nice 5 | 22.1 s against 22.0 s, in one pair of runs at 5,400 queries/s. The query p99 of the two hotspots was 881 and 4,882 ms against 112 and 140, though the machine ran out of memory just before the first. Removed. |
| **The new cell's builds in the planning queue; the paced copy in 4 instead of 6 s; the donors' compactions spread over 2 instead of 3.5 s** | Kept without a measurement. They remove waits, and take no priority from queries. No split was timed on nodes with spare CPU time. |

**On saturated nodes the goal of 10 s was missed.** Not tried: planning on an idle node, and cancelling a merge of the donor that the warm-up waits for.
