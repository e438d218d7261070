# Shared passes on data where little prunes

## Problem

On `tiles`, `photos` and `whitened`, 3 one-core nodes served a fraction of what the index alone allows. A query reads 4 to 19 MB there,
and one core of these virtual machines reads 5 to 12 GB/s. On one of them the index took these microseconds per query:

| Batch | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| `tiles` | 552 | 541 | 350 | 245 |
| `whitened` | 3,926 | 1,984 | 1,213 | 1,091 |

A saturated cluster of release 0.4.0 had only 3 to 4 scans per pass, and its p99 exceeded 25 ms at half of that load.

The speed of a vCPU changed by up to 2.2 times within a minute, so settings alternated every 2 to 4 s inside one running cluster, beside
580 writes/s. Figures are medians of 5 to 15 such steps in one run. Differences under 5% are noise.

## The tail

The event loop logged each turn above 6 ms with its CPU time and its wait for the core.

| Cause | Evidence | Change |
|---|---|---|
| The C2 compiler | Half or more of a long turn was a wait for the core. C2 still took 3 to 8% of it after 100 s. | The compilers run at [nice 7](failover.md) |
| A discarded kernel | Warming up a later kernel loaded a class, which invalidated the short kernel on each of 3 nodes. The first queries ran it uncompiled. | The warm-up loads all classes first, and repeats until no kernel allocates |
| Full collections | Each growth of the metaspace stopped a node for 50 to 100 ms, once 110 s after its start | `-XX:MetaspaceSize=256m` |
| Small credit windows | At 70% of saturation, the median one-second p99 was 78 and 45 ms on `photos` and `tiles` with a target delay of 14 ms, and 32 and 36 ms with 24 | Expensive queries get [longer queues](overload-control.md) |

Time slices of 0.3 ms for the loop, the compilers and the builds (`sched_setattr`) changed nothing. About every 8 s one of three nodes
still had a turn of 20 to 60 ms, at arbitrary places in the code and without a long collection. The cause was not found; the host is a candidate.

## Filling the passes

Scan CPU per query, relative to the alternative:

| Setting | `tiles` | `photos` | `whitened` | `blobs` | `drives` |
|---|---|---|---|---|---|
| **Tasks of 1 ms** instead of 3 | 0.93 | 0.91 | 0.82 | 0.98 to 1.01 | 0.97 |
| **All rounds of a query in one cost class** | 0.90 | 0.94 | 0.82 | 1.00 | |
| **Affinity by the mean wait** instead of the current one | 1.02 | 0.96 | 0.99 | 0.97 | 0.90 |

- A long task fixes its batches when it starts, so later arrivals wait for the next round over the cells. Tasks of 0.3 ms gained nothing
  more. With fixed tasks of 1 ms, the goodput of a simulation with expensive sockets fell by up to 15%, so a task lasts three times
  the turn before it, from 1 to 3 ms.
- Home scans had their own queue, and therefore their own passes. [Admission](overload-control.md) now keeps a query in the class of its credit.
- With the current wait, 40 to 50% of the scans at saturation missed the preferred replica, and with the mean 3 to 16%.

Wrong guess: that affinity would triple the batches. Coordinators that follow the current wait send whole bursts to one node, which also
fills passes. Strict affinity left one node with 81% of its core in scans and another with 45%, and raised the p99 of `blobs` from 33 to 57 ms.

Whole clusters ran side by side, with and without the shorter tasks and the affinity. With them a scan took 2 to 6% less CPU on `photos`,
and usually 2 to 10% less on `tiles`. Saturated `tiles` answered 4,090, 2,917 and 2,826 queries/s in three runs, against 4,484, 2,687
and 2,702 without: no clear gain.

Batches stay small because a node never idles: below saturation it uses its remaining CPU for more and smaller passes. At saturation a scan
of `photos` waits 2 ms on average and shares its pass with 7 others, and the query takes 13 ms on its coordinator.

Saturated `blobs` has only 3 queries per pass, probably because a query that waits for a credit goes to whichever replica grants one
first. Beside release 0.3.0 it answered at most 8,173 queries/s against 8,013, in one run.

## The kernel

Nanoseconds per block of 32 rows and query, in microbenchmarks. Each row is one process, with the variants interleaved.

| Long code of 17 words, from memory | One query per call | Ranges of 128 blocks | **Two queries, four blocks** | Four queries, two blocks |
|---|---|---|---|---|
| Zen 5, 2 queries | 72 | 72 | 47 | 80 |
| Zen 5, 4 queries | 67 | 68 | 44 | 39 |
| Zen 4 with `-XX:UseAVX=2`, 4 queries | 174 | 177 | 139 | 131 |

Whole searches in one process took this share of their previous time. Identical builds differed by up to 17%, usually by under 5%.

| Data | Batch of 1 | 16 |
|---|---|---|
| `blobs`; with AVX2 | 1.03; 1.13 | 0.90; 0.88 |
| Isotropic, 128 dimensions | 0.98 | 0.85 |
| Isotropic, 768 dimensions, where the two passes of one query form the pair | 0.85 | 0.85 |
| `towns`, `tiles`, `whitened` | 0.99 to 1.04 | 1.00 to 1.02 |

The three learned data sets have short stages in over 90% of their rows. Nothing below improved those enough:

| Option | Result |
|---|---|
| The same instructions in C, cached | 4.7 to 7.2 ns on Zen 5 against 7 to 9 in Java, and 10.5 on a busy Zen 4: the vector units are the limit |
| Unpack a block once, and loop over the queries that need it | 7.8 against 10.3 ns at 4 queries that each need 80% of the blocks; equal at 8 and 16; 1.1 to 1.8 times slower at 30% or less, up to 8 queries |
| Scalar loops in the form that C2 can turn into `vpmaddwd` | 26 ns against 9.1; with AVX2, 22 against 19. Such codes take three times the bytes. |
| Tables of 8-bit bounds, with `selectFrom` and saturating sums | 5.1 ns against 9.1; with AVX2, 17.5 against 18.7. It needs a new format with a fifth more bytes and a looser bound, and the short kernel is 11 to 26% of a node. Not built. |
| Stages for the remaining parts, by a discount of 0.6 in the planner | 10 to 15% fewer vector instructions, but at most 3% less time, and 1.2 to 1.35 times the time on isolated clusters with variances of 1/i |

## Where the CPU goes

Percent of a node near saturation, before the paired kernel:

| | Short kernel | Loading and verifying it | Long kernel | Boxes | Re-ranking | Rest of the scan | Rest of the loop | Other threads |
|---|---|---|---|---|---|---|---|---|
| `tiles` | 11 | 17 | 8 | 3 | 5 | 18 | 28 | 10 |
| `photos` | 25 | 7 | 12 | 4 | 7 | 14 | 22 | 9 |
| `whitened` | 26 | 13 | 10 | 3 | 2 | 13 | 21 | 12 |
| `blobs` | | | 52 | | 7 | 17 | 16 | 8 |

## Result

`tools/query_benchmark.py --nodes 3 --steps saturation` at 8d1b874, one run each on one Zen 5 virtual machine, in this order. No checked
answer was wrong.

| Data | Highest rate per core | Share of the saturated rate | CPU per query at saturation, us |
|---|---|---|---|
| `tiles` | 960 | 63% | 655 |
| `photos` | 2,691 | 88% | 326 |
| `whitened` | 1,307 | 68% | 515 |
| `tiles`, unseen queries | 4,269 | 91% | 212 |

The machine became about three times faster after the first run, probably because other load left its host: unseen queries score more
rows than the others. Neither the peers nor an earlier release ran in that state, so these rates give no ratio.
