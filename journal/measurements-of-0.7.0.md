# Measurements of 0.7.0

Each change of 0.7.0 was timed by itself on a busy machine. These runs compare whole builds on a separate 32-vCPU AMD EPYC virtual machine with AVX2.
Its host is shared, and its speed varies. Entries list every run.

## Highest rate

Four clusters ran at once, each with four one-core nodes, three generator cores, 1 million points and 580 writes/s. Four FAISS processes ran beside them.
0.6.0 (8351f2d8) and c218ad7f alternated, with seeds 7610, 7611 and 7612 and phases of 10 s. Each finished run checked 650 to 1,800 answers; none was
wrong, and no write was lost. *Unfinished* means that the search had not ended after 215 s.

| Data | c218ad7f, queries/s of the cluster | 0.6.0 | Ratio | FAISS IVF at recall 0.999, per core |
|---|---|---|---|---|
| `drives` | 31,500; 19,200; 51,188 | 20,250; 23,805; 31,172 | 1.56; 0.81; 1.64 | 3,702; 3,321; 3,210 |
| `towns` | 27,600; 26,015; 12,375 | Unfinished; 21,600; 13,125 | None; 1.20; 0.94 | 2,793; 1,831; 1,450 |
| `arcs` | 40,020; 65,625; 35,250 | 32,812; 32,626; 39,375 | 1.22; 2.01; 0.90 | 10,849; 12,468; 8,068 |
| `grains` | Unfinished; 24,509; 14,688 | Unfinished; 7,618; unfinished | None; 3.2; none | 13,580; 14,408; 10,415 |

The unfinished searches of 0.6.0 on `grains` had just failed at 9,020 and 10,156 queries/s. Each of the other families has a run in which the new build
is slower, so three runs do not establish a gain there.

In an earlier attempt the new build failed, and only 0.6.0 ran, with two clusters at once and seeds 7510 to 7512. It reached 26,000, 30,292 and 21,500 on
`towns`, and 23,920, 38,964 and 26,163 on `drives`.

The manual previously gave these rates per core for 12c6d54b, from another machine. They are higher on `towns` and, at the median, on `drives` and `arcs`,
but the two sets of runs cannot be compared.

| Data | 12c6d54b | FAISS IVF at recall 0.999 | Median ratio to 0.6.0 |
|---|---|---|---|
| `drives` | 9,900; 8,200; 8,400 | 3,500; 3,800; 3,500 | 0.97 |
| `towns` | 8,900; 4,400; 7,300 | 2,900; 950; 1,900 | 1.4 |
| `arcs` | 6,800; 12,900; 12,900 | 8,000; 11,700; 7,100 | 1.1 |
| `grains` | 1,800; 2,200; 3,500 | 10,500; 10,800; 15,400 | 1.5 |

## Hotspots on 24 nodes

`tools/hotspot_tests.py --max-rate 120000 --jump-seconds 30 --tests jump pause-relay` ran on 2 million points: `drives` with seed 7101, `towns` with 7102
and `drives` with 7103. The highest rate was a wrong guess: a query cost about 450 us, so 48,000 queries/s nearly saturated the cluster instead of taking 40% of it.
3659d633 has the first caches, without their later fix for slow splits.

| | Read replicas (e92ed883) | Caches (3659d633) |
|---|---|---|
| Uniform load: p50, ms | 1.8; 5.0; 3.8 | **10.4; 16.0; 6.9** |
| Uniform load: CPU utilization | 68%; 88%; 84% | **89%; 98%; 95%** |
| Jump: failed queries | 56,993; 232,079; 0 | **664,509; 233,451; 14** |
| Jump: write p99, ms | 342; 251; 182 | 225; 153; 152 |
| Jump: copied MB | 1,479; 1,586; 684 | 172; 67; 324 |
| Paused relay: worst p99 of a second, ms | 10,027; 239; 1,040 | 10,027; 68; 153 |

The higher cost of uniform load is unexplained. A single node showed no such difference.

The comparison was then repeated at 22,000 queries/s, which is 40% of an estimated highest rate of 55,000, with a jump of 45 s and seeds 7201 to 7203.
The builds alternated, and the cell split twice in each run. With caches no request failed, the worst p99 of a second from the third was 83, 125 and 62 ms, and the write p99 93, 199 and 91 ms. With read replicas those were 334, 324 and 238, and 983, 514 and 134 ms.
[Later runs](slow-seconds.md) have a measured highest rate.

| | Read replicas (e92ed883) | Caches (442c5d6e) |
|---|---|---|
| Uniform load: p50, ms | 0.7; 0.8; 0.8 | 0.7; 0.9; 0.9 |
| Uniform load: CPU utilization | 46%; 47%; 46% | 49%; 52%; 53% |
| Jump: CPU utilization | 71%; 76%; 75% | 84%; 88%; 82% |
| Jump: copied MB | 1,301; 1,424; 1,256 | 916; 1,253; 834 |
| `kill-cache`: worst p99 of a second before the kill, ms | Not run | 21; 42; 129 |
| `kill-cache`: write p99, ms | Not run | 52; 64; 197 |

Uniform load still costs 6 to 14% more CPU per query. The builds differ in more than the caches, and the cause was not isolated.
During the jump the nodes are over 80% busy, which probably explains the missed target; no profile was taken.
