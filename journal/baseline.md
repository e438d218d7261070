# Baseline

The baseline is commit `b181442af353d2a495a278557a575150310c04de`, tagged `baseline`: the first whole Coppice.

## Command

```sh
bin/coppice workload blobs blobs-1m --count 1000000 --seed 51 --duration 15 --query-rate 4000
bin/coppice cluster start --data-dir data --nodes 4 --cores-per-node 1
bin/coppice bench --workload blobs-1m --seeds 127.0.0.1:7400 --report report.json \
  --warm-up 35 --settle 10 --check-count 2000 --find-max-rate
bin/coppice cluster stop --data-dir data
```

For `drives`, use `--seed 52 --query-rate 6000`. Keep the load generator off the nodes' cores with `taskset`.

## Figures

Single runs on 32 AMD EPYC (Zen 5) vCPUs, about half of them busy with other jobs.

| 1 million points, 4 cores | `blobs` | `drives` |
|---|---|---|
| Queries/s per server core at p99 <= 25 ms | 1,627 | 3,184 |
| p99 (ms) | 24.5 | 19.1 |
| FAISS flat, batched, queries/s per core (other seeds) | 333 | 408 |
| Cells visited | 1.07 | 1.09 |
| Writes/s during the run, and their p99 (ms) | 580, 60 | 580, 57 |

Runs with `--warm-up 10`, just before this commit, found 1,504 (`blobs`) and 1,447 (`drives`). The JIT compiler was
probably still running during their first trials.

| Other runs | Result |
|---|---|
| Import, 1 million `blobs` on 4 cores | 31,000 points/s |
| Import, 5 million on 8 cores | 83,000 (`blobs`) and 87,000 (`drives`) points/s |
| Answers checked on 8 nodes, with concurrent upserts and deletes | 10,000 `blobs`, 10,000 `drives`, 10,997 `photos`; none wrong |
| Growth from one cell on 4 cores (`growth`, 130,000 points, `--max-cell-size 2500`, 2,000 writes/s, 1,000 queries/s) | 78 cells, no error, 0 of 12,004 answers wrong |
| `kill -9` of one of 8 nodes at 8,000 queries/s | No error, no lost write |
