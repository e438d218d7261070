# The speed of 0.8.0 beside 0.7.0

**Method.** 3b847fcf and 9ca771b9 alternated on one 32-vCPU AMD EPYC virtual machine, with the seeds 2721 to 2723 and phases of 8 s. A throwaway script called the steps of `tools/query_benchmark.py`.
Sixteen one-core nodes held 2 million `drives` points, with 8 clients on 8 cores. Four more nodes held a million, and FAISS 1.7.4 IVF ran on the last core, both during the first minutes of each run.
The vCPUs waited for the host for 99, 9 and 6 s with 0.7.0, and 34, 6 and 14 s with 0.8.0. No checked answer was wrong, and no write failed. Entries list the three runs.

| Test | Target | 0.7.0 | 0.8.0 | Result |
|---|---|---|---|---|
| Highest rate on 16 nodes, queries/s | No loss | 125,900; 80,000; 131,300 | 154,600; 156,900; 149,500 | Met |
| Highest rate per core on 4 nodes | No loss | 7,700; 10,100; 13,500 | 8,400; 7,500; 14,200 | Lower in one run |
| FAISS IVF at recall 0.999 beside it | Half of that | 2,360; 2,580; 3,070 | 2,560; 2,740; 2,800 | Met on this data |
| us per query at a quarter of the highest rate of 0.7.0 | Half | 308; 459; 306 | 321; 410; 288 | **Missed** |
| ms per hot write at that rate | A third | 0.82; 0.50; 0.81 | 0.72; 0.44; 0.74 | **Missed**: 9 to 12% less |
| Two hotspots with 5,000 writes/s at 70% of that rate: failed requests | None | 0; 0; 0 | 0; 0; 0 | Met |
| Their p99, ms | 25 | 47, 45; 15, 20; 31, 24 | 36, 37; 43, 17; 37, 32 | **Missed** |
| Their write p99, ms | | 121, 114; 49, 63; 88, 71 | 102, 110; 141, 66; 100, 104 | Higher in two runs |
| Answers/s at 1.2 times the build's own highest rate | 90% of that rate | 151,000; 96,000; 157,400 | 149,500; 125,400; 166,900 | **Missed** in one run |
| Their p99, ms | 100 | 26; 17; 20 | 7,045; 6,455; 4,063 | **Missed** |
| Answers/s at twice that rate | 90% | 157,900; 117,300; 169,600 | 124,400; 127,700; 151,800 | **Missed** in two runs |
| Their p99, ms | 100 | 7,143; 6,324; 4,719 | 7,635; 5,014; 7,209 | **Missed** |
| Seconds with a p99 over 100 ms after that | 1 | 2; 3; 1 | 4; 5; 4 | **Missed** |

- **The higher rate on 16 nodes is no proven gain.** The search understated 0.7.0, which later answered 151,000 and 157,000 queries/s at a p99 of 26 and 20 ms. So its overloads were also smaller, and 70% of its rate was a lighter hotspot than intended.
- **A heavier hotspot still fails queries.** In six earlier runs at a fixed 115,000 queries/s, before the changes to writes, two failed 3,000 and 225,000 queries, and all had seconds with a p99 over 0.4 s.
- At twice the rate, the generators were offered 300,000 queries/s with 0.8.0, and at most 263,000 with 0.7.0. Whether they or the nodes caused the lower throughput is unknown.
- `jump` and `ramp` on 24 nodes did not run. `HotspotContainmentTest` is unchanged.

[Where the time goes](where-the-time-goes.md#what-stands-in-the-way) and [the cost of a write in a burst](write-bursts.md) have the limits, and what was tried.

## Histories under faults

A tester (a model) checked 9ca771b9 on 3 to 10 nodes. Five histories with 435,000 writes, 550,000 searches and 50 faults had no violation, nor had 6,024 dated writes through 535 alias switches, or a rolling upgrade from 0.7.0.
One of 4,000 brute-force comparisons differed in the order of two distances that were 9e-15 apart. That is probably NumPy's rounding, but the answer was not kept.
A run of `coppice chaos` beside CI, on a host that withheld over a third of the CPU time, kept promises 1 to 4. It broke promise 5 with 110,225 failed requests; those that its report shows were `OVERLOADED`.
