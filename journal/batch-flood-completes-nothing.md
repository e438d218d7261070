# A flood of batches completed almost none

**Found by** a tester (a model), at dimension 1,536: no batch completed for about 20 s on a healthy cluster.

**Cause.** A batch of 500 rows has about 220 parts, one per ID shard, and succeeds only if all of them do. The client's window of 64 requests per shard
held nothing back, so 64 batches put 14,000 parts in flight. The nodes refused parts independently, and stored some of each batch. The callers then repeated whole batches.

| Option | Decision |
|---|---|
| Charge the throttle only for rows that change | Not built. A repeated batch would converge, but each call would still fail first. |
| Nodes serve each client's oldest call first | Not built. In a lasting overload that call is at its deadline. |
| Nodes serve calls in the order of a hash | Not built. It starves calls under a load that the cluster can carry. |
| **The client starts or refuses a batch as a whole** | Chosen. Only the client knows the batch. |

**Fix.** `BatchWindow` limits the unfinished parts to 4 MiB per node, which is what a node processes for one client at a time. Further batches wait.
Once the oldest has waited for half of its timeout, the newest goes first.

Three nodes and the client shared four cores of a busy host, beside searches. One run each, in batches of 500 rows per 5 s after the first 25 s:

| Writers | Before | After |
|---|---|---|
| 16 | 14 to 19 | Not run |
| 64 | 0 to 2 | 13 to 20 |

The first 15 s after the fix, on cold nodes, completed only 13 batches, and 11 ended as unknown.

**Test.** `BatchFloodTest`: of 400 batches, 265 succeed and 10 are stored in part. Without the window, 88 succeed and 312 are stored in part.

**Cost.** A batch for healthy cells can wait behind batches for a lost one; 4 MiB per node of those stop counting each second.

**Open.** Separate clients, and callers with an identity, such as Python's, have no common window.

## The import that stayed at 0%

That report, of 75 s, was not reproduced, and this fix is not known to explain it. An import's batch concerns one shard, and takes its own turn on the node:
beside the collapsed flood, 10,000 rows took 15 s. An import by upserts also stays at 0% until its planned cells exist.
That took about 16 s for 10,000 rows and a cell size of 400, beside 16 writers.

**Small batches.** At first every write of nine rows waited in that window. HTTP callers share their gateway's client, so beside a bulk load a tester (a model) saw such writes take 3.9 s instead of 0.5, and some got 429.
A batch that would take under 64 KiB of the window now bypasses it.
