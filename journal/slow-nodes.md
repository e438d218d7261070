# Slow and cold nodes

**Problem.** One node that was paused for 90% of the time, or lost 20% of its packets, raised the write p99 from about 50 ms to 0.6 to 2 s. A stopped node cost far less.
The slow one kept losing elections, the planner kept returning leaderships to it, and `status` never named it. [The manual](../docs/protocols/slow-nodes.md) has the design.

## Who decides

| Option | Assessment |
|---|---|
| Each caller judges each peer from its own requests | Not built. Every client would have to suffer several stalls, and nothing would reach the planner. |
| The directory judges from late reports | Not built. It has one sample per second and node, and fails when its own leader is the slow node. Clients would need its map. |
| A large load in each reply | Not built. Callers forget a load within seconds, and a large one turns their hedges off. |
| **The node tests itself, and says the result in ping replies** | Callers already ping a node that answers late, so each suffers one stall. The same number also serves a cold start. |

## What failed

| Attempt | Finding | Change |
|---|---|---|
| Lateness is relative to the fastest ping, counted from when it was due | A node that is paused for 450 of 500 ms sends every ping late, so none stood out. | The baseline is the round trip alone. |
| All late pings count; the CPU use of the last 6 s excuses them | A simulated hotspot marked a node slow, in several tests. | Consecutive late pings are one stall, and the CPU use is that of the late round. |
| Pings are ordinary calls | With a round trip of 520 ms they made the peer unresponsive, which started elections. | They do not change the peer's state. |
| Healthy nodes ping twice per second | Five of seven simulated hotspot tests failed queries, and one of 12 further seeds; none did without the pings. The cause was not found. | Only a node that has seen a late reply or timer pings. |
| Only CPU time counts as busy | Nine overloaded processes on three cores marked two nodes slow. | The wait for a core counts too. That run was not repeated, but none of the later ones marked a healthy node. |

The simulated overloads and hotspots assert that no node is ever slow.

## A silent leader

A write after a pause of its ID shard's leader took up to 1,144 ms in the simulator. The new leader sent its next request to the same silent node, each check of that node waited
its own 150 to 250 ms, and a backoff followed the slow attempt. Not sending to a node that is being checked gave 1,101 ms. Sharing one timeout between the checks, and counting
an attempt toward its backoff, gave 784 ms as the longest of 60 pauses; those two were not measured separately.

## Measurements

Nine nodes in three zones and `coppice bench` shared **three cores** of a busy machine, with data in tmpfs: 60,000 points in about 25 cells, 400 queries/s and 100 writes/s from 8 clients.
In the first seconds the nodes used 70 to 80% of the cores, probably much of it to compile. The faults hit the node that led the most cells. "Before" is one run of the parent commit; "after" is three runs,
of which the first lacks the changes of the last section and the wait for a core. No answer was wrong, and no request failed except in the last row.

| Fault | Figure | Before | After |
|---|---|---|---|
| Stopped | Query p99, 10 to 25 s later, ms | 15 | 14; 17; 11 |
| | Write p99 | 28 | 57; 67; 26 |
| Paused for 450 of 500 ms | Query p99 | 424 | 16; 24; 16 |
| | Write p99 | 635 | 39; 70; 33 |
| | Seconds until `status` names it | Never | 2.5; 3.6; 3.1 |
| Loses 20% of its packets | Query p99 | 303 | 9; 22; 16 |
| | Write p99 | 1,147 | 19; 56; 47 |
| | Seconds until `status` names it | Never | 3.7; 4.0; 3.7 |
| Paused for 7 s | Worst query p99 of a second | 23 | 13; 18; **171** |
| | Longest write | 682 | 503; 592; 616 |
| It resumes | Worst query p99 of a second | 61 | 26; 29; 32 |
| Killed | The same | 38 | 17; 33; 32 |
| | Longest write | 148 | 76; 63; 193 |
| It starts 3 s later | Worst query p99 of a second, in 30 s | 88 | **57**; 34; 31 |
| It stops and loses `/dev/shm`; 7 s later it starts, and another node is killed | Seconds with failures | 35, until the killed node was back | 10; 17; 20, until the node had started |

The stopped node's window includes its repair. The gain of the steps after a start is within the noise here: a run with a core per node, where a start once gave 1,188 ms, has not been made.
A first run at 1,000 queries/s saturated the cores. There the slow node was named after 7.3 and 5.5 s, writes took over 1 s until 10 s after the loss began, and the worst second after the start had 95 ms.

`coppice chaos` ran for 4.5 minutes on five nodes with `slow`, `packet_loss`, `new_container`, `kill`, `stop` and `old_disk`: 21 faults, no violation, and no healthy node marked slow.

## A node that is lost

The planner's repair was not changed. On the same three cores, with 400,000 points of dimension 256, 200 queries/s and 50 writes/s, three nodes of one cluster were killed in turn.
Each repair began after 17.5 to 18.3 s, and failed no request.

| Copied | Copies | Sources, destinations | Seconds per GB | Worst query p99 of a second during the copies, ms |
|---|---|---|---|---|
| 0.38 GB | 27 | 8, 8 | 11.3 | 84 |
| 0.42 GB | 30 | 6, 5 | 8.5 | 40 |
| 0.46 GB | 32 | 5, 6 | 6.6 | 29 |

Larger nodes and real links were not measured. A cell's new replica must be in the lost node's zone, so only that zone's nodes receive cells.
