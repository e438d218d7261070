# Admission by credits

## Problem

Release 0.3.0 had seven overload mechanisms ([their history](overload.md)), and none saw the whole queue. A coordinator admitted
queries whose remote scans then waited for seconds. One connection with far queries, or a write flood, failed other clients'
queries. A hotspot failed queries at once, although relief was seconds away.

## Design

One signal, the queueing delay, drives marks, refusals and the reported load. Excess demand waits at the client.
This entry describes 0.4.0; [overload-control.md](overload-control.md) says what replaced its marks and its order of waiting queries.

| Option | Why not |
|---|---|
| A window per client that a control loop on the node sets (XCP) | With 2,000 clients the window is below one, and feedback arrives after 0.7 s. Reasoned, not built. |
| A pause that is a function of the delay | The arrival rate must match the capacity within a few percent. Reasoned, not built. |
| Fair queueing by connection | The HTTP gateway is one connection, and equal windows give far queries 30 times the CPU. Reasoned, not built. |
| **Marks, and spaced last credits** | Chosen. Spaced clients fill at most half of the capacity and unmarked ones the rest, so the estimate need not be exact. |

## What failed on the way

Single runs of the CPU-metered simulation (128 nodes, costs times 5 or 10), each adding to the previous one:

| Symptom | Cause | Change |
|---|---|---|
| Collapse under uniform load | Hedges opened connections, whose handshakes caused more hedges | A hedge opens none |
| Hot voters answered nothing | Clients dialed the other voters when theirs stopped responding | A client dials only after an unmarked answer through a proxy |
| 1,600 scans/s on a voter | Proxies had no credits | A window per cell for proxies, and one request at a time to a congested node |
| 900 pings/s on a voter | Timeouts ignored the load that it had reported | They grow by four times that load: 70 to 350 pings/s |

`OverloadTest` (6 nodes, 100 clients), p99 of the answers at twice the capacity:

| Change | One-cell queries | Many-cell queries |
|---|---|---|
| Newest first, with any credit | 0.6 to 1.2 s | 0.7 to 4.9 s |
| Late queries only to a lightly loaded node | 90 ms | 430 ms |
| Credits spaced further apart above the target delay | 80 ms | 110 to 170 ms |

- **Newest first hurts after a short stall.** It started at a wait of 25 ms, and single seconds had a p99 of 260 to 700 ms at 70%
  load. It now starts at 200 ms, or once reads fail. The test's bound of 150 ms became 100 ms for one round and 200 ms for two.
- **An unresponsive peer is not an overloaded one.** A coordinator that refused queries for such a peer reported outages as `OVERLOADED`, and a proxy's
  credits were held by queries for a dead cell: 21 of 1,400 outage seeds failed.
- **Row counts misjudge cost.** A far query scores 1,000 rows per cell but prepares every part. With classes by rows, cheap queries
  beside a far flood had a p99 of 1.7 s (4 nodes); with classes by measured time, 27 ms (2 nodes, a smaller flood).
- **A long turn is not congestion.** On a cold node all replies were marked, and it shed for 10 to 25 s. Marks now need a backlog
  of queries.
- **A failure cost the client more than an answer:** two stack traces were 40% of an overloaded generator's profile.

## Not solved

- A remote scan is dropped at its timeout, but not cancelled when a hedge has won. A message would cost as much as most scans.
- One event loop still limits a large node. At 42,000 queries/s on 5 cores it took 20 us per query, with no part above a
  fifth: `send` 4, `recv` 2, routing 3, the clock 2. Only several loops per process would remove that limit; it was not built.

## One request per node

A greedy set cover prices a message at 100 us of CPU and 32 us of waiting at 1 us. The scans of a request share one ball.
On `towns` (1 million points, 4 nodes, one run each) the highest rate went from 23,000 to 37,300 queries/s with this change, credits,
faster routing and the new planner together. They were not measured apart.

## The cost at saturation

Both releases ran side by side on one machine, with two nodes each, in one run per data set. At a fixed rate, the CPU time per query was
equal within 6%. At three times that rate, 0.4.0 answered fewer queries per second than 0.3.0:

| Data | 0.3.0 | 0.4.0 |
|---|---|---|
| `drives` | 28,159 | 23,076 |
| `blobs` | 6,514 | 5,611 |
| `photos` | 1,198 | 811 |

Short queues on the nodes probably make smaller batches; that was not isolated. The highest rate at p99 <= 25 ms, in 3 alternating runs on four
nodes, was 0.88 times that of 0.3.0 on `drives`, 1.08 on `blobs` and 1.78 on `towns`. Only on `towns` did the ranges not overlap.
