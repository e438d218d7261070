# What the fixes of 0.6.0 cost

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
