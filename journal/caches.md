# Caches outside Raft

[cache-start.md](cache-start.md) has since changed the shapes of both trees, and the spacing of pulls.

## The problem

A hot cell used to get *read replicas*, which were learners of its Raft group. That had three costs, all on the saturated leader:

- It sent every write to each of them: 1.45 MB/s per replica at 5,000 writes/s. On 1,000 simulated nodes with Ethernet, the leader sent 133 MB/s at 70% of its core.
- Each added replica changed the configuration's version, so that [probes](read-confirmation.md#read-replicas) failed and reads fell back to the leader for 2 to 3 s.
- Each replica probed two voters, which had to pace them.

## The design

[A cache](../docs/protocols/cache.md) is no member, and pulls committed entries. The options for showing that it is current were:

| Option | Why not, or why |
|---|---|
| Writes wait until a cache's last pull has expired | It depends on clocks, and delays every write. |
| Each cache probes two voters, and gets the entries separately | One round trip, but the voters' work grows with the caches. On a tunneled network, 35 caches would take two cores. This is an estimate. |
| One head cache pulls from the leader, and the others through it | The head is one more level, and a single point of delay. |
| **The followers are the heads, and a pull is a read on its source** | Chosen. It needs no new rule for voters, the leader sends caches nothing, and 20 caches are at the first level. |

The segments of a cache are in memory, so they cause no sync, need no purge, and survive a full disk. Copies use the existing chain of snapshot relays. Each cache
derives its position from the order of the set, so no node assigns sources.

## What the simulator changed

All figures here are from the simulator's tunneled network: 1.5 ms one way, 120 us per socket call, 70 MB/s per node. A hotspot with 5,000 writes/s jumps to one cell. Each
row is one run of one seed.

| First version | What happened | Now |
|---|---|---|
| A reply held one snapshot chunk, 16 KiB in that run | With saturated voters a pull took 30 ms, so no cache ever caught up | Replies have their own size limit. |
| A late pull was repeated at the next source, up to the leader | A slow cell delays all sources at once. The leader sent 28 MB/s, and 70 MB/s on 1,000 nodes. | Hedges stay among the parents, and use the usual budget of 5%. Only the first level pulls from voters. The leader sent 5.1 to 5.4 MB/s with 35, 49 and 73 caches, all of it for the writes. |
| A cache redirected its scans when a pull was slow, like a stalled replica | The voters got 10,000 scans/s, which made the pulls slower still | It redirects only if every source is silent or refuses. |
| The directory's leader told each cache of each change | On 128 nodes at ten times the costs, 43 caches were listed as ready 3 s after their copies | The caches pass the notice on. All 64 were listed within 1 s. |
| Relays took queries | During the backlog, a relay's children waited 85 ms at the median, against 33 ms at the first level | From 30 caches on, relays take none: 39 and 22 ms in the same second. Later seconds did not change. Callers' handshakes were spread in the same step. |
| Every scan ran before its confirmation | 85% of the hot scans were repeated, because about 100 writes arrive during a pull | Above 8%, scans wait. The caches' CPU use fell from 72% to 52%, with 39 caches instead of 35, at the same latency. |

The wait for a pull grows with the depth, because a scan must first wait for the end of the running pull at each level. Two remedies were tried:

| Caches | Variant | Query p50, p99 (ms) |
|---|---|---|
| 35 | One open pull | 25, 56 |
| 35 | A relay delays its next pull until its children have pulled again | 26, 64 |
| 73 | One open pull | 37, 72 |
| 73 | **Two open pulls for a relay, three for its children** | 31, 50 |

The first remedy was a wrong guess. It should have saved a third of the wait, but a child that is late once loses a whole longer period. Overlapping pulls double the number of pulls,
which costs the followers 6% of a core and the relays 25%. They start only where a pull takes over 4 ms.

The uniform p99 of these runs is 11 ms, so the hotspot's is still 4.5 times as high. A scan at the second level needs four round trips, which are 12 ms, and the rest is waiting for event loops and for the next pull.

## Real processes

One cell of 60,000 points got 2,000 queries/s and 600 writes/s, on 23 nodes with 8 cores in all. Each voter had a core, and the 20 other nodes shared four. A patched build set the number of caches, and sent all queries to them. The periods of 10 s alternated, on a busy machine.

| Caches | Leader: CPU (% of a core) | Leader: MB/s | Each follower: MB/s |
|---|---|---|---|
| 20 | 34, 26, 26 | 0.41, 0.44, 0.47 | 1.6 to 1.9 |
| 4 | 38, 33, 37 | 0.48, 0.54, 0.64 | 0.4 to 0.9 |

The leader does less with 20 caches than with 4, probably because busier caches pull less often. A cache, a relay, a follower and the leader were then paused for 3 s each, and a cache, a relay and the leader were killed. No request failed, and no checked answer was wrong.
The worst second's p99 was 95 to 131 ms around the pauses, 67 ms around the first two kills, and 109 ms after the leader's. The shared cores alone gave 30 to 145 ms, so this run does not show whether a fault stays below 100 ms.

## Splits

At first the caches of a split's new cell copied it while it was empty, and each indexed all staged points itself. That work has a low priority, and all caches did it at once on nodes that were already busy. They now wait until the new voters
have indexed the points. The planner also removed them as failed if the split took over 15 s, which left the new cell without caches when it took over. It now waits for the split.

Each cache of the donor still rewrites its own segments without the moved points. Copying them from a voter would cost less, but needs two copies of a cell on one node, and is not built.

## Checks

The Spin model has six mutants, and the simulator eight mutations for caches. All are detected. A seventh mutant, in which a new copy takes the replies to its predecessor's pulls, became harmless
once replies named the index that they follow.
