# What reads without clocks cost

Release 0.7.0 replaces read leases by [probes](read-confirmation.md), timed write tokens by [counters](write-tokens-without-clocks.md), and
HTTP writes without a token by a [redirect](http-write-redirect.md). It also has a [cheaper scan](cheap-queries.md). Three comparisons with
0.6.0 (8351f2d8) measured their sum. **All three precede 5cf8ae80, which has the fixes for the query stalls that they found. They were not repeated on it.**

| Part | Query rate | Latency | Failover |
|---|---|---|---|
| Probes and the cheaper scan together | Medians of 0.97 to 1.53 times 0.6.0, by family | At a fixed rate the p50 rose by 0.4 to 2.2 ms. The p99 was higher in 4 of 6 pairs of runs. | Queries stalled for seconds, see below |
| Write tokens, and writes that no longer wait for readers | Not separated | The write p99 at a fixed rate was lower in 5 of 6 pairs | The longest write after a kill fell from 1.0-1.1 s to 0.1-0.5 s, and in a pause from 0.9-1.2 s to 0.6-1.1 s |
| The redirect | Not measured: the Java client does not use HTTP | | |

Every measured build has both the probes and the cheaper scan, so these runs do not give the cost of either alone. The next section does.

## Each part by itself

These four builds precede all changes to the scan. They ran at the same time, each on three one-core nodes and one generator core of an AMD EPYC with AVX-512, and changed cores between the seeds 6201 to 6203.
The load was `coppice bench --generate steady --family drives --count 200000 --rate-steps 5000,5000 --duration 20 --warm-up 35`. The first 10 s give the rate and the latency; one node was killed 3 s later.
No request failed, no checked answer was wrong, and no write was lost.

| Build | Adds | Queries per CPU-second | p50, ms | p99, ms | After the kill: longest query, ms | Longest write, ms |
|---|---|---|---|---|---|---|
| 8351f2d8 | 0.6.0 | 2,743; 2,851; 2,781 | 0.5; 0.5; 0.5 | 7.7; 7.4; 8.4 | 32; 20; 35 | 1,098; 1,065; 1,049 |
| 33298a7e | Write tokens as counters, and the redirect | 2,693; 2,878; 2,935 | 0.5; 0.5; 0.5 | 7.2; 8.4; 7.2 | 39; 22; 25 | 1,065; 1,073; 1,020 |
| 02cf6329 | Probes and departure counters instead of leases; the commands' refusals | 2,532; 2,700; 2,579 | 1.4; 1.1; 1.3 | 11.0; 10.9; 10.5 | 164; 148; 146 | 241; 305; 236 |
| 253461d2 | History ids | 2,495; 2,579; 2,539 | 1.6; 1.6; 1.4 | 13.8; 10.8; 13.4 | 195; 145; 151 | 299; 217; 226 |

- **Write tokens cost nothing measurable.** [The redirect](http-write-redirect.md#cost) costs only HTTP callers without a token.
- **Reads without clocks cost 6 to 12% of the rate per CPU-second,** 0.8 ms at the median and 3 ms at the p99. After a kill, the longest query rose by 0.12 s, and the longest write fell by 0.8 s.
- **History ids cost 1 to 4%,** in all three runs. The commands' refusals run in no node.

The nodes were 57 to 67% busy, so these are not highest rates. A first series at 9,000 queries/s ran beside other work, and was abandoned after six runs: the nodes were saturated in three, and 0.6.0 failed 70,000 queries in one.

## Method

Each comparison ran on one AMD EPYC virtual machine with 32 cores, without AVX-512, on a shared host. The two builds alternated, three times each,
with default settings and their own Java clients. Each pair of runs had a new seed. Several clusters ran at once on disjoint cores, and shared
the disk and the memory bandwidth. A throwaway script called the steps of `tools/query_benchmark.py` and `tools/node_faults.py`, with phases of 10 s,
580 writes/s, 64 dimensions and k = 20. The *highest rate* is that of `--find-max-rate`, with p99 <= 25 ms and no error.

Each cluster's run checked 300 to 2,400 answers. None was wrong, and no write was lost. The generators used at most 1.9 of 3, 1.5 of 4
and 2.7 of 6 cores. Entries list runs 1, 2 and 3.

**One run says little.** The highest rate of one build on `drives` varied twofold, mostly with the load of the host.

## Highest rate, at 12c6d54b

Four one-core nodes hold 1 million points, with the seeds 9571 to 9573. `tools/peers.py` ran FAISS 1.7.4 (AVX2) IVF at recall 0.999 on another core
at the same time, on the same data. Its better setting was always 4,096 lists, the most that the tool tries. hnswlib did not run. The first run of 0.6.0 waited 43 s in all for the
host's CPUs, and the others at most 6 s.

| Family | Build | Queries/s per core | p99, ms | Write p99, ms | Server CPU per query, us | FAISS IVF, queries/s |
|---|---|---|---|---|---|---|
| `drives` | 0.6.0 | 8,280; 8,768; 8,701 | 7; 13; 9 | 54; 86; 70 | 115; 111; 110 | 3,139; 3,048; 3,395 |
| | 12c6d54b | 9,888; 8,156; 8,438 | 23; 16; 20 | 105; 85; 102 | 98; 115; 116 | 3,506; 3,766; 3,484 |
| `towns` | 0.6.0 | 6,399; 3,271; 3,516 | 19; 21; 24 | 110; 92; 144 | 150; 297; 276 | 2,110; 1,014; 1,506 |
| | 12c6d54b | 8,868; 4,358; 7,277 | 12; 21; 24 | 58; 86; 111 | 104; 223; 134 | 2,872; 945; 1,873 |
| `arcs` | 0.6.0 | 7,811; 11,272; 5,344 | 22; 20; 18 | 133; 101; 111 | 125; 87; 183 | 6,950; 9,724; 8,080 |
| | 12c6d54b | 6,792; 12,920; 12,927 | 12; 22; 19 | 52; 96; 78 | 134; 76; 75 | 7,983; 11,749; 7,080 |
| `grains` | 0.6.0 | 1,186; 1,975; 1,971 | 24; 20; 23 | 118; 91; 90 | 703; 448; 463 | 9,917; 10,606; 13,126 |
| | 12c6d54b | 1,817; 2,227; 3,499 | 21; 22; 17 | 69; 71; 62 | 496; 415; 257 | 10,531; 10,764; 15,408 |

The median ratio of a pair is 0.97 on `drives`, 1.39 on `towns`, 1.15 on `arcs` and 1.53 on `grains`. Only `towns` and `grains` gained in all three pairs.
The aim of twice the rate of 0.6.0 is not met. On `grains`, where a query visits 3.2 to 3.6 cells, FAISS IVF is 4 to 6 times faster.

## Fixed rates and hotspots, at 73b50bfa

`drives` has 1 million points, with the seeds 7341 to 7343. The host was busy: the runs of 0.6.0 waited 92, 2 and 30 s for its CPUs, and the others 48, 75 and 7 s.

| | 0.6.0 | 73b50bfa |
|---|---|---|
| **Four one-core nodes:** highest rate per core | 5,063; 10,868; 5,438 | 5,348; 6,938; 11,118 |
| At 16,000 queries/s: p50, ms | 2.33; 0.55; 0.83 | 2.80; 2.75; 2.04 |
| p99, ms | 12.4; 3.8; 6.8 | 9.7; 42.8; 7.3 |
| Write p99, ms | 77; 39; 54 | 51; 211; 42 |
| Server CPU per query, us | 237; 180; 206 | 222; 219; 196 |
| **Three four-core nodes:** highest rate per core | 7,910; 8,438; 7,475 | 5,438; 9,164; 8,750 |
| At 36,000 queries/s: p50, ms | 0.77; 0.56; 0.59 | 1.25; 0.98; 1.34 |
| p99, ms | 6.0; 3.1; 2.9 | 5.7; 4.5; 5.1 |
| Write p99, ms | 46; 41; 40 | 42; 40; 39 |
| Server CPU per query, us | 223; 191; 194 | 212; 202; 203 |
| **Four one-core nodes, 16,000 queries/s, soon after a node's restart:** p99 of uniform load, ms | 12; 6; 5 | 9; **3,113; 3,277** |
| p99 in a first hotspot with 5,000 hot writes/s, ms | 88; 15; 10 | 20; 53; 27 |
| p99 in a second one, ms | 291; 15; 10 | 39; 37; 18 |
| Write p99 in the worse of the two, ms | 201; 97; 72 | 145; 142; 72 |

No request failed in these phases. The hotspots show no clear change at this load; a load near the highest rate was not tried.

## Faults and a flood of writes

One of four one-core nodes is paused after 5 s, resumed after 12 s and killed after 22 s. Entries are the longest request until the next fault, in ms.
The rows with 1 million points belong to the comparison above. The others have the seeds 8461 to 8463, a quiet host, and only 14 s of warm-up.

| Load | Build | Query, before | Pause | Resume | Kill | Write, pause | Kill |
|---|---|---|---|---|---|---|---|
| `drives` 1M, 8,000/s | 0.6.0 | 27; 27; 22 | 31; 239; 47 | 93; 113; 40 | 34; 56; 29 | 1,072; 1,106; 1,081 | 1,101; 1,032; 1,058 |
| | 73b50bfa | 1,745; 30; 23 | 1,294; 2,720; 455 | 3,391; 3,523; 2,785 | 1,032; 2,556; 1,253 | 1,075; 619; 608 | 301; 451; 167 |
| `drives` 300,000, 6,000/s | 0.6.0 | 29; 40; 45 | 15; 17; 19 | 58; 33; 22 | 27; 14; 19 | 926; 1,085; 949 | 1,041; 1,041; 1,041 |
| | f8c89aae | 705; 3,211; 938 | 3,408; 3,408; 506 | 3,391; 2,884; 3,391 | 3,408; 1,540; 147 | 721; 646; 639 | 126; 153; 143 |
| `towns` 300,000, 4,000/s | 0.6.0 | 53; 48; 51 | 25; 48; 16 | 45; 30; 96 | 17; 28; 13 | 971; 1,167; 948 | 1,071; 990; 1,070 |
| | f8c89aae | 60; 315; 55 | 34; 725; 6,029 | 62; 3,391; 3,391 | 116; 3,391; 10,027 | 671; 629; 603 | 221; 208; 149 |

**Queries stalled for seconds in 8 of 9 runs,** also before any fault, and six failed in the last one. No other request failed.
[Read confirmation](read-confirmation.md) has the two causes and their fixes. The ceiling of 3.4 s was first taken for a third of the request's timeout; it fits
the 3 s after which a client abandons an attempt.

| 40,000 writes/s for 10 s beside 4,000 queries/s, `drives` 300,000 | 0.6.0 | f8c89aae |
|---|---|---|
| Failed writes | 28,956; 23,925; 21,357 | 23,956; 17,555; 15,836 |
| Write p99, s | 21.6; 20.2; 18.1 | 19.4; 20.1; 16.3 |
| Query p50, ms | 4.8; 4.2; 9.2 | 14.1; 18.1; 17.8 |
| Query p99, ms | 76; 60; 118 | **3,260; 1,073; 504** |

That flood is `coppice bench --write-rate 40000`. A flood of large batches, `blobs` and 10 million points were not measured.
