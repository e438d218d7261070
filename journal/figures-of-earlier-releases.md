# Figures of earlier releases

The documentation had these figures until 0.7.0. They were not measured again in this form.

## Queries per second and core, on 0.5.0

| Data | Points | Nodes | **Coppice** | Best peer at recall 0.999 | Median ratio | FAISS flat, batched |
|---|---|---|---|---|---|---|
| `drives` | 10M | 4 | **3,500; 8,800; 9,300** | 4,515 | 1.9 | 47 |
| `towns` | 10M | 4 | **7,300; 7,800; 12,300** | 2,329 | 3.3 | 44 |
| `blobs` | 1M | 4 | **3,800; 3,800** | 1,262 | 3.0 | 479 |
| `tiles` | 1M | 3 | **225; 840; 1,200** | 3,561 | 0.24 | 252 to 440 |
| `photos` | 845,000 | 3 | **170; 175; 223** | 1,307 | 0.13 | 318 to 474 |
| `whitened` | 1M | 3 | **0; 120; 186** | 2,327 | 0.05 | 325 to 465 |

The best peer is FAISS IVF in the first three rows and hnswlib in the others. It ran on another machine, and at 1 million synthetic points with another
seed; the rows that a `towns` query scores vary fourfold with the seed. The [journal](query-cost.md#release-050) has the method.

**On `photos` and `whitened`, Coppice was slower than FAISS flat search** on the same machine. A query scores much of the data, and the scan waits for
memory that other tenants share. On a quiet host, single runs reached 2,700 and 1,300 per core; no peer ran there.

## Overload and faults, on 0.5.0

| Step | Setup | Result |
|---|---|---|
| `overload` | 3 nodes, `blobs` 500,000, 2 runs | Answers exceeded the highest rate, and no write failed. Their p99 was 27 to 37 ms; for far queries, 45 to **490 ms** (one run). |
| `interference`, `write-flood` | The same | No cheap query failed. Their p99 was 8 to 14 ms beside far queries, 21 beside large `k`, and 24 to 36 beside writes. |
| `faults` | 16 nodes on 2 machines, `towns` 4M, 3 runs | No failure; writes took 1.1 s. Worst p99 of a second: 26 ms at a pause, 45 at a kill, **506 at a resume and 1,188 at a start**. |

On early development builds of 0.7.0 with four nodes, the longest write took 0.1 to 0.5 s after a kill, and 0.6 to 1.1 s during a pause.
Queries stalled for seconds in [those runs](cost-of-reads-without-clocks.md). [Two causes were fixed](read-confirmation.md), but the comparison was not repeated.

## Fault tests, on 0.6.0

- On 9d26949c, `chaos --duration 3600 --seed 653746945` on five cores found no violation in 383 faults, 368,738 acknowledged writes and 516,445 exact searches.
- The mutation check caught all of its 63 bugs on a development build.

## Routing trees, on 0.4.0

`TreeBenchmark` ran on a shared AMD EPYC. Routing is the median time to find the home leaf and the leaves in the final ball.

| Data | Points | Cluster size | Cell size | Bulk import | Routing |
|---|---|---|---|---|---|
| `towns` | 1M | 1,500 | 130,000 | 1.08 | 1 us |
| `towns` | 1.25M | 375 | 32,500 | 1.38 | 3 us |
| `blobs` | 1.25M | 12,500 | 32,500 | 1.25 | 2 us |
| `blobs` | 1.25M | 1,250 | 32,500 | 1.00 | 1 us |
| `drives` | 1.25M | 12,500 | 32,500 | 1.33 | 2 us |
| `drives` | 1.25M | 1,250 | 32,500 | 1.71 | 9 us |
| `tiles`, one seed | 800,000 | | 32,500 | 18.1 | 5 us |
| `photos`, one seed | 800,000 | | 32,500 | 34.2 | 7 us |
| `towns` | 50M | 1,500 | 130,000 | 1.67 | 4 us |
| `blobs` | 50M | 50,000 | 130,000 | 1.39 | 1 us |
| `drives` | 50M | 50,000 | 130,000 | 2.31 | 3 us |

Large bulk plans, one run each. Planning takes 4 to 8 minutes on 3 to 5 cores. Queries come from 450 clusters, as on one node.

| Data | Points | Clusters | Cells | Cells visited: mean, p99 | Routing: median, mean |
|---|---|---|---|---|---|
| `towns`, cells of 4,300 | 90M | 60,000 | 34,993 | 21, 172 | 12 us, 19 us |
| `blobs` | 3,000M | 60,000 | 32,928 | 1.3, 4 | 5 us, 70 us |
| `drives` | 1,000M | 20,000 | 12,118 | 24, 284 | 46 us, 55 us |
| `drives` | 3,000M | 60,000 | 37,531 | 117, 948 | 147 us, 187 us |

Under `coppice bench --generate churn --family blobs --count 60000 --cluster-size 1000 --write-rate 2500`, one node with cells of 4,000
kept 100 to 200 tree nodes for 330 s, and up to 516 while overlaps moved (one run).
