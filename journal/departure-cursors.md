# Departure windows without clocks

**Problem.** A scan returned the departures of the last N nanoseconds, where N was the query's age on the coordinator's clock plus 100 ms. If the
scanning node's clock ran fast or jumped, or the coordinator's stopped, the reply claimed to be complete and was not. A model reviewer found this by
reading; `--no-leases` did not help. `MovingPointTest` shows it on the earlier code: after a jump of 200 ms a search returns 39 of 40 points.

A query needs the departures that follow its first read. Without a clock, only a chain of messages can show that one event precedes another.

## Options

| Option | Needs earlier contact | Verdict |
|---|---|---|
| Echo a counter of the scanning node | Yes | Built. Windows are as short as the time since the last reply, which suits a hot cell. |
| Also echo a counter of the directory's leader, which each node relates to its own through its load reports | Only with the directory | Built. It adds no message. |
| Validate at the end: ask each cell for the arrivals since its scan | No | Not built. It adds a round with its confirmation to every query of several cells, also if nothing moves. |
| Ask for missing counters before the second round | No | Not built. It adds a round trip and a second home scan, and waits for the slowest of the new peers. |
| Put the insertion's log index in the departure, and compare it with the index of each scan | No | Not built. Dropped records need a high-water mark per destination in each reply, and handoffs change the destinations. |
| A hybrid logical clock that the confirmation's probes raise on the voters, and that the insertion's acknowledgment carries into the departure | No | Not built. It has the shortest windows, but a voter must remember its clock across restarts and old disks, and every append carries it. |
| Send all nodes' counters in each report's reply | No | Not built: by calculation 24 MB/s from the directory at 1,000 nodes. |

Measured in the simulator, on 128 nodes with 64 data clusters and 1,000 moves/s between random cells. One seed; restarts per answered query in three
successive periods of 4 s from the first query:

| Load | Durations | Node's counter only | Both counters |
|---|---|---|---|
| 1,000 queries/s of 9 scans | 0, 0, 0 | 8.2%, 0.4%, 0.3% | 0, 0, 0 |
| 10 queries/s far from all data | 0, 0, 0 | 186%, 67%, 51% | 0, 0, 0 |

So the node's counter alone fails for rare, wide queries, and more so with more nodes. The directory's alone would put it on the data path, and
gives windows of up to two report intervals, about 2 s: by estimate 10,000 records to check on a cell with 5,000 moves/s. That cost remains for
a coordinator's first scan of such a node. Replies stay small either way, because they hold only departures with both vectors in the ball.

A request must echo a cursor from before the query's start, while newer ones keep arriving. A copy of the table per query costs too much, and
tracking the oldest open query adds state. Each peer instead has 16 slots that thin exponentially (`CursorHistory`).

## Handoffs

The donor's values mean nothing to the recipient, so it counts the transferred records as new. The first version set its horizon to its application of
`Stage`. I guessed that this would do, because handoffs take longer than queries. In the simulator they do not, and wide queries during a bulk import
would be alike. The history now also names a cursor of the directory since which it is complete.

| Restarts per query; queries that a node failed | `SPLIT_BURST`, 60 seeds | `MOVING_POINTS`, 150 seeds |
|---|---|---|
| Durations, with read leases | 18%; 11 of 40,505 | 13%; 0 |
| Horizon at `Stage` | 28%; 79 of 34,825 | 30%; 0 |
| Also the directory's cursor (chosen) | 4.2%; 23 of 34,631 | 4.5%; 0 |
| No horizon for handoffs, as a bound; 3 seeds then had wrong answers | 0.5%; 4 of 32,639 | 1.3%; 0 |

No seed of the first three rows failed. Those scenarios allow only the clients that are pinned to one node, with a timeout of 2 s, to fail.

## Costs

- By the encoding, a scan request grows by 42 bytes, a reply by 27 and a report's reply by 22. There is no further message. The change was not timed on
  real processes by itself.
- Without a directory leader, a coordinator's query restarts once when it first meets a node, or one whose horizon has passed its cursor.
- A query also restarts once if it reads a copy that is younger than both of its cursors, which is at most about 2 s.
- During an upgrade a handoff carries no departures, so queries that overlap its activation restart.
- The counter skips ahead to the monotonic time. Retention and the window of 0.6.0 use that, and the order of values does not depend on it.

## Checks

`models/departure-cursor.pml` has no violation in 3.4 million states, and its 11 mutants fail. It has one point, one handoff, one new copy or restart, and one
directory leader.

The simulator caught nine of the ten inserted bugs of this rule within 62 seeds each. Ignoring a gap survived 400 seeds of `MOVING_POINTS`, where gaps have
become rare, so `LOST_DEPARTURES` now drops records and replaces copies under slow scans. A handoff without a horizon survived 300 seeds of that; an equivalent
change to the first version failed 3 of 60 `SPLIT_BURST` seeds, which is now its scenario.

A rolling upgrade of five real nodes from 0.6.0, with clients of both releases, failed no request, and the checker found no violation in 161,418 searches and 118,732 writes.
