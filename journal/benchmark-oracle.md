# Checking answers in a distributed benchmark

## Problem
A run with 50 million points, 40 load generators and concurrent writes must check 10,000 answers. The
generators share no files, and each may return about 1 MB.

## Options
| Option | Record per generator | Result |
|---|---|---|
| Each generator scans its slice of the base for all sampled queries and returns its top 20 | 10,000 x 20 x 16 bytes = 3.2 MB (calculated) | Too large. The top 20 are also too few once writes delete some of them. |
| The merge scans the whole base | Small | All 5 x 10^11 comparisons fall on one machine. |
| Each generator scans the whole base for its own answers; the merge checks only written ids | 358 KB | Chosen |

The rule for a right answer applies to each id separately, and every generator can derive the written ids
from the seed. So the unwritten points need no data from other generators. The price is that each one
generates the whole base once more: 1.7 us per `blobs` row and 2.5 us per `drives` row, or 85 to 125
CPU-seconds at 50 million. A write is recorded as its row in the workload and two times, without its vector.

The 358 KB are from one of 40 generators in a 90 s `hotspot` run at 250,000 queries/s with 5,000 hot
writes/s, against a stub service: 300 answers and 8,691 writes.

## The scan
The oracle needs no top-k search: an answer names its own radius, so the scan only lists the points inside
it. Blocks of rows are transposed, and a block is abandoned when no partial float32 sum is within the radius.

10,000 answers against 5 million points took 86 CPU-seconds on `blobs` and 63 on `drives`, generation
included: 24 s and 18 s on 5 AVX-512 cores that another job shared. These are single runs, with the
distance to the nearest of 100,000 points as the radius. The gain of abandoning blocks was not measured by itself.

## Repeated runs
With `--skip-load`, an earlier run may have changed the written ids. Recording their current vectors costs
256 bytes per id, and a second run of `shrink` or `growth` would change nothing. The benchmark therefore
restores their base state first.

## Pacing
Event-loop timers have a resolution of 1 ms, which would be added to every latency. Separate threads pace
the queries and sleep for at least 100 us. Against a service that replies at once, 3 threads sent 300,000
queries/s with a median delay of 0.1 ms, using 0.72 cores with queries from a file and 1.05 cores with
generated `drives` queries. The cost of the client comes on top of that.
