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
