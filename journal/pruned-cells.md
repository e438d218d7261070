# Pruning the further cells of a query

## Problem

A further cell without a neighbor cost about 70 us, and a query of a large cluster needs over 100 cells. The goal was 5 us, all included. It was missed.

## Design

Each such cell went through the scan queue, a pass and the set-up of a search. Now its node tests the bounds of its parts at once, on the event loop.
The cell still has its own confirmation, departures and check of later writes, so no invariant changes, and neither does a message.

| Further change | Reason |
|---|---|
| The coordinator orders cells instead of leaves | A query of small clusters meets hundreds of leaves in ten cells. |
| It examines each node once per round, and lists the needed cells again only when that can end the query | Both showed in the profile. |
| Only one pruned scan in eight enters a cell's query sample | Pruned scans started a fan-out repair every 10 s on `grains`. |

Their gains were not measured apart.

## Cost

Four one-core nodes held 300,000 `grains` points in 420 cells. Queries with a maximum distance lay between the clusters, and found nothing. The machine
was busy, and ran other work about half as fast as usual. In one closed-loop run before the last two changes, a query took 230 us with 1.5 cells and 2,004 us with 115:
15.5 us per further cell. With those changes, one later run gave 16 us, so they gain nothing that this machine can show.
Cells of 700 points are cheap to test. A cell of 90,000 `grains` points, with writes, took 17 to 28 us for the test alone.

| Part | us per cell |
|---|---|
| Coordinator and scan bookkeeping | 3.9 |
| Routing | 3.4 |
| The test of the bounds | 2.3 |
| Confirmation | 1.7 |
| Sockets and RPC | 1.9 |
| Codec | 1.4 |
| Finding the replica, and other work of the node | 1.4 |

The profile is flat, and looks like cache misses on many small objects. Not built: probes that list only the cells whose state has changed since the last answer.
They would make confirmation cost per node instead of per cell, but save only about 3 of the 15 us.

## Confirmation at the highest rate

The classes of the confirmation took 1.0 to 1.3% of saturated one-core nodes, and 1.1% of two overloaded nodes with four query loops each, which shared four cores.
That omits the probes' messages, which the profile cannot separate. All codec, RPC and socket work together was 15% on those two nodes.

A scan that is often repeated may wait for its confirmation instead. On voters that raised the p99 of a simulated overload from 50 to 59 ms. Deciding it only when the
scan leaves its queue gave 53 ms, and returning it to the front of the queue 55 ms, both with less goodput. So only caches wait, whose confirmation takes longer.
