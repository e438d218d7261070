# What a cheap query costs

The target was 1.5 times the rate of release 0.3.0 on `drives`, and twice that of the best peer. One profile each of a one-core node of four,
on a shared Zen 5 virtual machine, near its highest rate:

| Share of the node's CPU | 0.3.0, 1M points | 0.4.0, 1M | 0664316, 10M |
|---|---|---|---|
| CPU per query, us | 82 | 85 | 152 |
| Scan | 57% | 57% | 44% |
| of which: reading and scoring codes | 16% | 15% | 13% |
| of which: re-ranking 130 rows | 13% | 17% | 10% |
| of which: ids, checksums and exact distances of the result | 12% | 11% | 7% |
| `send` and `recv` | 12% | 12% | 10% |
| The JIT compiler, 50 to 75 s after a start | 5% | 4% | 11% |

The rest is routing, coordination, codecs and writes, with no part above 7%.

The scan waits for memory. The index alone takes 26 us when 2,048 queries repeat, and 60 us with 8,192 on a busy host. By estimate, a query
reads about 3,400 cache lines, or 220 KB: 1,800 of codes, 700 of boxes and 650 of vectors. At the 9 GB/s of one core that is 24 us, and the
reads form seven dependent rounds. Java has no prefetch instruction, so one query's misses cannot overlap another's arithmetic.

Paired runs in one process, 8,192 queries, median of 11:

| Change, by itself | Time |
|---|---|
| Codes of 14 instead of 10 bytes, which re-rank fewer rows but need the general kernel | 1.05 |
| 48 instead of 16 blocks in the first round | 1.00 |
| No checksum of the result's rows, as a limit | 0.95 |

Not built: the triangle inequality in place of Cauchy-Schwarz. The radius is less than half of the query's distance from the centroid, so by
calculation it would re-rank a third fewer rows, for about 4% of the node's CPU.

So no single change gives 1.5 times. What remains is to read the same codes for several queries: [affinity and shared passes](query-batching.md).

## The generator's first second

The first second of a phase had a p99 of 100 to 2,400 ms. The warm-up took no samples, so the first sample discarded the sender's compiled
code, and the compilers took 0.8 cores from it. The warm-up now samples, and the compilers run at a lower priority.

## A client's choice among hundreds of replicas

On 1,001 nodes the generators' CPU time doubled once cells had about 500 read replicas ([scale](scale.md)). A client examines every replica for each
query. With one scripted client, a query took 1.5 to 2.1 us with 20 read replicas and 14 to 15 us with 529. A hashed subset of 64 took 6 to 7 us.
It was not adopted: the replicas should not be that many, and its effect on relief could not be measured on a cluster.

## Release 0.5.0

Queries/s per core with `tools/query_benchmark.py`, in runs that alternated with release 0.3.0. Each build used its own generator. 0 means that no rate
met p99 <= 25 ms over a whole phase.

| Data, seed | 0.3.0 | 0.5.0 | Highest rate over saturated rate, 0.5.0 |
|---|---|---|---|
| `drives` 1M, 4127 | 11,644; 13,758 | 10,997; 14,375 | 49, 65% |
| `drives` 1M, 9533 | 9,688; 13,672 | 12,867; 15,022 | 82, 66% |
| `towns` 1M, 4127 | 6,153; 4,744 | 7,724; 9,141 | 66, 69% |
| `blobs` 1M, 4127 | 2,180; 2,578 | 3,819; 3,828 | 82, 62% |
| `drives` 10M, 23 | 3,966; 2,920; 2,656 | 8,789; 9,271; 3,516 | |
| `towns` 10M, 23 | 1,819; 984; 1,134 | 12,305; 7,251; 7,763 | |
| `tiles` | 495; 0 | 840; 225; 1,200 | 62, 34, 52% |
| `photos` | 161; 139 | 223; 175; 170 | 52, 44, 33% |
| `whitened` | 99; 0 | 0; 186; 120 | 45, 36% |

- The first four rows are fb588c0, side by side on 32 Zen 3 vCPUs. A third pair of runs is left out, because its vCPUs waited 2,000 to 3,000 s for the
  host: 0.3.0 reached 0 to 2 per core in it, and 0.5.0 550 to 2,800. The saturated rate, the best step of 3 s, was 1.14 to 1.26 times that of 0.3.0.
- The others are 72a1963, on machines with 8 Zen 5 vCPUs. Each 10M row used two machines, with the order reversed on the second. That machine gave
  the last run of 0.5.0 and the last two of 0.3.0.
- FAISS flat search ran after each run of the last three rows. Against it, `tiles` had 2.0, 0.8 and 2.7, `photos` 0.70, 0.37 and 0.39, and `whitened` 0, 0.40 and 0.26.
  An hour earlier, a quiet host gave ten times these rates ([shared passes](shared-passes.md)).
- The peers of `drives` and `towns` ran with seed 23 on other Zen 5 machines, once each. hnswlib reached recall 0.999 only on `drives` 1M, at 603 queries/s.
  The best peers of the other rows are those measured for release 0.4.0.
- With seed 7, a `towns` query had scored 3,400 rows. With seed 4127 it scores 14,700, in both releases.
