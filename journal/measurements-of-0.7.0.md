# Measurements of 0.7.0

Each change of 0.7.0 was timed by itself on a busy machine. These runs compare whole builds on a separate 32-vCPU AMD EPYC virtual machine with AVX2.
Its host is shared, and its speed varies. Entries list every run.

## Highest rate

0.6.0 (8351f2d8) and 7d916344 alternated, with seeds 9310, 9311 and 9312, by the method of [the earlier runs](#with-a-warm-up-of-20-s). The warm-up was 60 s, at a rate near
the expected one, and each build searched with its own generator; [the newer one](warm-up.md) warms up with real writes. Each search checked 648 to 2,476 answers; none was wrong, and no write was lost.

**The generator of 0.6.0 lacks `arcs` and `grains`, so those six searches failed at the start.** Only two clusters then ran beside each other, against four of 7d916344, which favors 0.6.0.
The virtual CPUs waited for the host for 325, 43 and 2 s in the runs of 7d916344, and for 101, 0.5 and 0.5 s in those of 0.6.0.

| Data | 7d916344, queries/s of the cluster | 0.6.0 | Ratio | FAISS IVF at recall 0.999 per core, beside 7d916344 | Beside 0.6.0 | Ratio per core to FAISS |
|---|---|---|---|---|---|---|
| `towns` | 11,750; 65,119; 32,501 | 17,063; 37,260; 27,000 | **0.69**; 1.75; 1.20 | 1,055; 3,040; 1,814 | 1,213; 3,647; 2,063 | 2.78; 5.36; 4.48 |
| `drives` | 20,250; 53,842; 29,062 | 19,500; 49,008; 22,080 | 1.04; 1.10; 1.32 | 2,343; 3,500; 2,625 | 2,786; 5,078; 3,875 | 2.16; 3.85; 2.77 |
| `arcs` | **0**; 57,500; 64,687 | Not run | | 8,438; 11,156; 9,761 | 12,499; 13,928; 13,899 | **0**; 1.29; 1.66 |
| `grains` | 16,875; 24,150; 32,501 | Not run | | 7,052; 10,392; 9,214 | 11,222; 15,600; 14,420 | **0.60; 0.58; 0.88** |

The best trial of 3 s, and the last phase of each search:

| Data | Build | Best trial, queries/s | p99, ms | Server CPU per query, us | Client CPU per query, us | Rows scored per query |
|---|---|---|---|---|---|---|
| `towns` | 7d916344 | 14,688; 65,119; 54,168 | 23.2; 21.3; 12.0 | 333; 60; 113 | 73; 18; 30 | 30,457; 6,885; 13,144 |
| | 0.6.0 | 21,329; 40,500; 27,000 | 24.7; 10.8; 22.7 | 229; 102; 143 | 47; 27; 35 | 31,099; 7,281; 13,458 |
| `drives` | 7d916344 | 33,750; 58,524; 29,062 | 18.6; 8.2; 21.8 | 193; 70; 133 | 46; 19; 31 | 14,398; 13,284; 18,147 |
| | 0.6.0 | 19,500; 49,008; 24,000 | 13.8; 16.8; 22.0 | 198; 81; 170 | 43; 18; 38 | 15,308; 14,407; 19,202 |
| `arcs` | 7d916344 | 62,500; 62,500; 70,312 | **63.5**; 11.6; 16.4 | 105; 67; 59 | 37; 24; 21 | 1,463; 1,396; 1,524 |
| `grains` | 7d916344 | 28,125; 26,250; 54,168 | 19.5; 16.1; 15.7 | 228; 154; 111 | 66; 46; 36 | 2,549; 3,373; 2,438 |

- **These runs show no gain over a92d9f48.** The median ratios to FAISS rose on `towns`, stayed on `drives`, and fell on `arcs` and `grains`. The seeds and the host differ, and the ranges overlap.
- FAISS was 12 to 37% slower beside four clusters than beside two, on the same data. So the clusters probably slow each other down too.
- Five of the twelve searches of 7d916344 passed at most their fourth phase, at 60% of their best trial. Three were in the run with the longest wait for the host. The other two, `towns` and `grains` with seed 9312,
  had the same best trial. The cause was not isolated.

### With a warm-up of 20 s

0.6.0 (8351f2d8) and a92d9f48 alternated, with seeds 8710, 8711 and 8712. Four clusters ran at once, one per family, each with default settings, four one-core
nodes, 1 million points and 580 writes/s. Each build used its own generator, with three cores, two event loops and four clients. `tools/query_benchmark.py` waited
at most 60 s for idle nodes after the import, warmed up for 20 s, and confirmed the rate over 10 s. One FAISS process per family ran beside each build, on its own core.
All 24 searches ended. Each checked 669 to 2,502 answers; none was wrong, and no write was lost.

| Data | a92d9f48, queries/s of the cluster | 0.6.0 | Ratio | FAISS IVF at recall 0.999 per core, beside a92d9f48 | Beside 0.6.0 | Ratio per core to FAISS |
|---|---|---|---|---|---|---|
| `towns` | 27,796; 17,797; 27,816 | 15,468; 13,406; 19,380 | 1.80; 1.33; 1.44 | 1,216; 1,750; 1,858 | 917; 1,855; 1,674 | 5.71; 2.54; 3.74 |
| `drives` | 34,289; **0**; 45,675 | 27,890; 38,813; 54,337 | 1.23; **0; 0.84** | 3,206; 3,288; 2,908 | 3,000; 3,100; 4,213 | 2.67; **0**; 3.93 |
| `arcs` | 88,359; 39,186; 63,075 | 30,938; 43,314; 30,938 | 2.86; **0.90**; 2.04 | 11,725; 12,828; 10,616 | 10,539; 13,754; 11,309 | 1.88; **0.76**; 1.49 |
| `grains` | 52,526; 28,828; 28,500 | 5,886; 4,931; 7,389 | 8.92; 5.85; 3.86 | 8,117; 10,657; 8,370 | 7,310; 12,249; 8,960 | 1.62; **0.68; 0.85** |

The last phase of each search:

| Data | Build | p99, ms | Server CPU per query, us | Client CPU per query, us | Rows scored per query |
|---|---|---|---|---|---|
| `towns` | a92d9f48 | 18.9; 9.8; 13.1 | 141; 204; 141 | 36; 51; 36 | 38,168; 26,694; 22,594 |
| | 0.6.0 | 23.2; 13.4; 18.9 | 250; 274; 202 | 58; 67; 53 | 38,336; 26,914; 22,271 |
| `drives` | a92d9f48 | 9.9; **47.6**; 7.6 | 110; 123; 81 | 33; 35; 26 | 14,818; 15,292; 13,560 |
| | 0.6.0 | 17.0; 17.8; 15.9 | 141; 102; 73 | 40; 31; 20 | 15,588; 15,813; 14,446 |
| `arcs` | a92d9f48 | 9.7; 9.2; 19.2 | 43; 91; 60 | 18; 35; 25 | 1,596; 1,677; 1,699 |
| | 0.6.0 | 7.6; 15.4; 17.3 | 121; 90; 126 | 44; 33; 42 | 2,582; 2,577; 3,041 |
| `grains` | a92d9f48 | 19.7; 9.8; 18.2 | 74; 119; 131 | 30; 45; 50 | 3,429; 3,309; 2,906 |
| | 0.6.0 | 8.0; 11.7; 16.5 | 494; 608; 473 | 99; 122; 108 | 19,945; 19,566; 18,216 |

- **The 0 on `drives`** passed a trial of 3 s at 52,000 queries/s, and then missed the latency limit, without errors, in phases at 52,000, 48,000, 41,000 and 31,000.
  In the same run, `towns` and `grains` passed only their fourth phase, at 60% of their best trial. That suggests a slower host, but the cause was not isolated.
  The virtual CPUs waited for the host for 4.8, 17.9 and 1.5 s in the runs of a92d9f48, and for 127.8, 1.4 and 21.4 s in those of 0.6.0, which favors the first ratio.
- **These runs show no gain on `drives`.** The ranges of the two builds are disjoint only on `grains`.
- The generator was not saturated. It used at most 1.6 of its 3 cores, and its busiest thread at most 64% of one. The nodes were 73 to 99% busy.
- The rate of both builds rose during most searches, often to twice a rate that had failed at first. So the warm-up was probably too short, and several searches
  reached their limit of 24 trials before they converged.

### Before the faster routing and scans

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
