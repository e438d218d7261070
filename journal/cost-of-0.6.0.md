# What the fixes of 0.6.0 cost

## With the fixes up to a04ef931

**Method.** 0.5.0 (d85846c) and a04ef931 ran alternately, three times each, on one AMD EPYC virtual machine with 32 cores on a shared host:

```sh
python3 tools/query_benchmark.py --data-dir run --data="--family=drives --count=300000 --dimension=64" --nodes 4 \
  --duration 10 --warm-up 15 --first-rate 20000 --steps write-flood faults
```

A timeout of 370 s ended three runs in or after their last step: run 1 of 0.5.0 after its last result, and run 2 of both before the figures
marked n/a. Run 3 of 0.5.0 waited 120 s in all for the host's CPUs, run 2 of a04ef931 13 s, and the others less than 1 s. No completed
phase had a wrong answer or a lost write.

| Runs 1, 2 and 3 | 0.5.0 | a04ef931 |
|---|---|---|
| Highest query rate, per s | 56,925; 49,140; 33,063 | 31,250; 37,125; 38,750 |
| Query p99 at that rate, ms | 22.4; 12.2; 18.7 | 23.0; 22.0; 12.7 |
| Write p99 at that rate, ms | 77; 57; 76 | 117; 98; 73 |
| Errors among 400,000 writes offered at 40,000/s | 13,983; 10,152; 10,469 | 16,331; 15,242; 13,409 |
| Write p99 in that flood, s | 10.7; 10.0; 10.6 | 19.3; 17.2; 15.6 |
| Query p99 in that flood, ms | 38; 38; 44 | 142; 1,012; 635 |
| Longest write after a kill, ms | 1,013; n/a; 1,042 | 1,062; n/a; 1,090 |
| Longest write after a pause, ms | 984; n/a; 1,035 | 983; n/a; 1,110 |
| Failed queries during the faults | 121,773; 0; 0 | 0; n/a; 0 |

- **The median of the highest rate is 24% lower.** The ranges overlap, but only through the run of 0.5.0 that the host slowed. Three runs
  neither establish nor exclude a loss.
- The p99s at that rate have not doubled: the medians are 1.2 times as high for queries and 1.3 times for writes, and the ranges overlap.
  The search limits the query p99 to 25 ms, and each run has its own rate, so these rows do not compare equal loads.
- **A flood of writes costs more in every run.** The median of its write p99 is 1.6 times as high. The queries beside it have a p99 of
  142-1,012 ms instead of 38-44 ms.
- The failover time is about 1 s in both.
- The faults run at 70% of each run's highest rate. The failed queries of 0.5.0 occurred at 39,848 queries/s, and the completed runs of
  a04ef931 had at most 27,125.

## Earlier measurement, with the fixes up to fa503c85

**Method.** `tools/query_benchmark.py --duration 10 --warm-up 15 --first-rate 20000 --steps write-flood faults`, with 300,000 points of the
family `drives` on four one-core nodes of one machine. 0.5.0 (d85846c) and fa503c85 ran alternately, three times each. The second run of
both was slowed by other load on the host. No run gave a wrong answer. Later fixes are not included.

| Runs 1, 2 and 3 | 0.5.0 | fa503c85 |
|---|---|---|
| Highest query rate, per s | 39,375; 10,625; 40,969 | 42,510; 2,300; 34,996 |
| Query p99 at that rate, ms | 4.6; 12; 11.7 | 16.8; 20.5; 19.5 |
| Write p99 at that rate, ms | 38; 59; 49 | 80; 98; 101 |
| Errors among 400,000 writes offered at 40,000/s | 2,417; 12,589; 9,645 | 27,302; 19,155; 21,312 |
| Write p99 in that flood, s | 9.6; 13; 10.4 | 21; 24; 17.8 |
| Longest write after a kill, ms | 952; 1,060; 922 | 1,021; 1,065; 1,024 |
| Longest write after a pause, ms | 935; 1,068; 1,004 | 934; 1,091; 1,167 |

The query rate and the failover time are within the noise. Both p99s have about doubled, and a flood of writes drains more slowly.
Each bug's file has the cost of its own fix.
