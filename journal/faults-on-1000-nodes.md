# Faults on 1,000 nodes

**Question.** On 1,008 nodes, the clients of 0.7.0 did not recover from an outage, its caches grew without bound, and its directory lost its leader without a fault.
The fixes ran only in the simulator and on one machine, which has neither dedicated directory voters nor 1,000 nodes that restart at once. Do they hold at full size, while cells split and move?

**Answer.** No acknowledged write was lost, no checked answer was wrong, and no node crashed. The clients recovered by themselves, and the directory changed its leader only for a fault.
The hotspot test at 250,000 queries/s failed 2 of 30 million queries. But a few groups stayed leaderless for minutes after a power loss, cold clients lost many writes to refusals, and **the caches exceeded three times what the scans need**.

## Method

One run of fc70bfbf with seed 2731, for 16 minutes and 363 core-hours. It has the [earlier run's](where-the-time-goes.md) data and network: 50 million `drives` points, TLS, and 1,000 one-core nodes on 125 virtual machines.
The hosts were quieter than then. Steal took 10% of the node machines' time, and 57% of the worst one's.

The hotspot test had 2,000 clients on 45 machines, and phases of 30 s after a warm-up of 60 s. Requests failed in that warm-up, which the table omits.
The faults followed, under a *recorder* of 2,040 new clients on 20 machines. It sends 12,000 queries/s and 5,000 writes/s, half of them into new clusters, and searches for the new and the previous vector after each acknowledgment.
Batches added 15,000 points/s to other new clusters, so that cells split. The run had 30 splits before the verification, 204 moves and a merge.

## The table

Latencies are p50, p99 in ms. The node machines' time is in percent: user, system, steal, waiting for the disk, idle.

| Load | Queries | Writes | TCP echo | Failed queries; writes | Node machines | Nodes' cores |
|---|---|---|---|---|---|---|
| 250,000 queries/s, uniform | 12, 204 | 86, 438 | 3.7, 45 | 0; 0 | 22, 23, 10, 0, 45 | 270 |
| A ramp to 40% and 5,580 writes/s | 17, 226 | 77, 317 | 3.9, 55 | 0; 0 | 24, 24, 10, 1, 41 | 302 |
| A jump | 27, 3,375 | 84, 1,442 | 4.4, 58 | 2; 0 | 27, 25, 10, 2, 37 | 342 |
| 10 nodes killed, restarted after 15 s | 22, 124 | 68, 213 | 3.9, 50 | 0; 0 | 25, 24, 10, 2, 39 | 309 |
| Recorder, first 10 s, no warm-up | 2,546, timeout | 7,648, timeout | | 1,730; 35,222 | | |
| The next 50 s | | | | 15; 21,696 | | |
| 60 s, with the directory leader's machine cut off for 30 s | 12, 171 | 52, 255 | 2.6, 23 | 0; 68 | 18, 21, 9, 3, 50 | 230 |
| 60 s, with the next leader's machine paused for 30 s | 10, 155 | 47, 171 | 2.4, 33 | 0; 0 | 16, 21, 8, 3, 52 | 212 |
| Power loss of all node machines, `/dev/shm` emptied; first minute | 2,814, timeout | 9,342, timeout | 7.1, 76 | 335,536; 139,883 | 61, 17, 5, 1, 16 | |
| Second minute | 23, 3,110 | 85, timeout | 7.3, 66 | 49,073; 17,608 | 31, 24, 6, 3, 36 | 374 |
| Third minute | 10, 1,886 | 42, 1,264 | 2.6, 51 | 7,494; 2,397 | 20, 21, 8, 3, 48 | 253 |

A minute of the recorder has 720,000 queries and 300,000 writes. A uniform query took 1.08 ms of the nodes' CPU time, as in the earlier run, against [a limit of 0.4](where-the-time-goes.md#the-limit).
The median is within that page's limit of two to four round trips. The p99 is 2.5 to 4.5 times the echo's, except in the jump's first 7 s, while its caches are copied. So **the rate is met, and the p99 of 25 ms is not**.

| After the power loss | Time |
|---|---|
| Half of the nodes listened; 90%; the last | 17 s; 20 s; 46 s |
| The directory had a leader | 38 s |
| The last group had a leader, and no further request failed | 3 min |

| Check | Result |
|---|---|
| The hotspot test | No write lost; 0 of 8,640 answers wrong by brute force |
| The recorder's searches after an acknowledgment | 0 of 1.8 million answered ones wrong |
| Gets and searches of 1,415,861 ids after the power loss: 1,776,071 acknowledged, 191,698 refused and 122,385 unknown writes | No violation |

## Findings

1. **The last groups were last because of a slow machine, which the planner made slower.** Those that were examined all had a voter on the machine with 57% steal. After a power loss an election needs every voter, and
   [never ended if one answered late](slow-voter-prevents-election.md). That node served nothing, so it looked idle, and was given dozens of caches to copy.
2. **Cold clients [had no tokens](cold-client-lacks-tokens.md).** That explains the refused writes before the power loss: one per client and ID shard, and those that overlapped it.
3. **A hotspot that moves every few seconds leaves thousands of caches.** A query in a new cluster reads about 20 cells, which then need one core each, and get 15 to 40 caches each. Those of earlier positions stay for 20 s, and up to 1.5 times the jump's 3,700 for 5 minutes.
   The recorder had 2,500 to 7,600 caches for about 500 in demand, the verification 10,100, and the run copied 937 GB. They did not grow without end as in 0.7.0, and failed no request by themselves. It is open:
   dropping them sooner would save no copy, and the planner has no estimate of how long a hotspot will last.

The fixes of the first two have not run at this size.
