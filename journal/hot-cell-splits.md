# Why the splits of a hot cell have slow seconds

## Problem

In [`jump`](slow-seconds.md), seconds with a p99 of 0.5 to 4 s recurred about once per split, and `towns` failed queries from the 14th second on.

## Method

18 one-core nodes and 6 generator cores ran `jump` on `towns`, seed 8202, with 5,000 hot writes/s. A patched build logged each node's counters and threads every second,
the segments of each copy, each build, and each step of a handoff. Other work shared the machine. **Each row is one run**, and the highest rate was not measured. No checked answer was wrong.

| Points | Queries/s | Seconds | Variant | Worst p99 of a second (ms) | Seconds over 100 ms | Failed queries |
|---|---|---|---|---|---|---|
| 1.5 million | 28,800 | 45 | No logging | 58 | 0 | 0 |
| 1.5 million | 30,000 | 90 | | 85 | 0 | 0 |
| 1.5 million | 43,000 | 80 | | 72 | 0 | 0 |
| 2 million | 66,000 | 60 | | Timeouts from the 14th second | 56 | 723,392 |
| 2 million | 46,000 | 50 | No empty caches | 2,966 | 16 | 0 |
| 2 million | 46,000 | 50 | The same, with profilers on three nodes | Timeouts | 29 | 20,362 |
| 2 million | 46,000 | 50 | No empty caches, no early compaction | 2,949 | 8 | 0 |
| 2 million | 46,000 | 50 | No empty caches, clients in FIFO order | 1,745 | 14 | 0 |
| 2 million | 46,000 | 50 | The same again | 1,950 | 26 | 0 |

The first two seconds are not counted. The number of points changes the hot region, and that decides the result.

## Causes

**1. A hot query gets more expensive with every write.** The hot writes fill one small ball. With 1.5 million points the codes prune it, and a scan reads 9,000 to 13,000 rows throughout.
With 2 million they do not: a scan reads 29,000 rows at the jump and about 146,000 after 40 s, and takes 110 and then 220 to 240 us. A split does not reverse that.
The first one moved only cold points. The second divided the ball, after which a query needed 1.4 scans.
So the load is 40% of the capacity only at the start. At 66,000 queries/s the capacity fell below the demand in the 14th second, *before* the first `Begin`, and stayed at 33,000 to 62,000.
That matches the failures on 24 nodes, which were not traced themselves.

**2. A split takes capacity from all nodes at once.** Every node has a copy of the hot cell, so callers have no other choice. At 66,000 queries/s:

| Step | Answers/s before, lowest after | The event loop's share of the core |
|---|---|---|
| First `Begin` | 61,000, 45,000 | 72%, 64% |
| Second `Begin` | 59,000, 36,000 | 75%, 59% |
| The `Seal` that divides the ball | 47,000, 33,000 | 74%, 63% |

After `Begin`, each copy classifies its points (30 to 100 ms of CPU time) and compacts early (60 to 780 ms). Each such thread has a low priority, but their weights add up:
C2, two builds and a classification have 545 against the loop's 1,024, and a staging build has 335 more. C2 alone took 4 to 20% of each core for the whole first minute.

After that `Seal`, the loop's CPU time per query rose from about 275 us to 340 to 365, and was below 240 after 3 to 4 s. **This is the largest spike, 1.7 to 3 s, and its cause is only partly known.**
The donor's segments are then 40% deleted rows, a query visits twice as many segments in 40% of the cases, and the builds take 12 to 18% of the core. A profile of three nodes showed no new hot method.

**3. The clients' order turns a short deficit into seconds.** In an overload, [new queries overtake late ones](overload-control.md), which wait until it ends. So if over 1% are late, the p99 is the overload's *duration*.
A backlog of about 5,000 queries, or 0.1 s of demand, gave a p99 of 2.2 s. Between `Begin` and `Seal`, the two runs with overtaking had a worst p99 of 2,212 ms and timeouts, and the two in FIFO order 274 and 1,155 ms.
FIFO order does not remove the spike at the seal, whose backlog reached 35,000 queries.

**4. Large merges starve, and the split waits for them.** A merge of 50,000 to 105,000 rows needs 0.5 to 1.8 s of CPU time, and took 4 to 20 s. It may start in one second of ten, and not during a handoff.
So the hot rows stay in up to 22 segments of at most 16,384 rows, which the early compaction skips as small. A copy with a running merge is not prepared for the seal,
which is probably why the second split of each run with 2 million points ran into the timeout of the warm-up: 12.4 to 14.4 s from `Begin`, with 9 to 14 of 18 copies prepared. That also happened without the early compaction.

**5. Caches copied the new cell while it was empty. This is fixed.** A node could learn of the new cell before its copy of the donor had applied `Begin`, and its request started its ancestors in the copy tree too.
In 8 of 13 splits, 3 to 11 of the 12 caches then indexed all staged points themselves, at nice 5. The routing tree now decides whether a cell is staging, and it happened in none of 10 splits.
The spikes remain, and no gain in latency was shown.

## Ruled out

| Suspect | Finding |
|---|---|
| The new cell lacks ready caches, or they are cold | All 12 were ready before each `Activate`, and their scans were no slower than the donor's. The planner adds the donor's three voters only about 1 s later. |
| Queries wait during the freeze | The freeze took 21 to 80 ms, and stops only writes. Applying `Seal` took at most 41 ms. |
| Buffers grow | A hot cell's copies had 1,000 to 6,500 buffered rows on average. Flushes took 0.3 s. |
| Rescans and restarts | 1 to 3% of the scans were repeated. A seal restarted at most about 1,000 queries. |
| Pulls | Their number grows with the hot cells, and falls under load: 5,000 to 22,000 per second in all. |
| Collections | The longest pause of a second was mostly 7 to 20 ms, and at most 60. |
| Deoptimizations | Each `Begin` and `Seal` causes 10 to 35 per node. But interpreted code was at most 2% of the loop's samples, and C1's code 8%. |

## Recommended design

None of this was built or measured then, except as stated above. [The cost of a hot cell](hot-scans.md) has what followed for the first two.
[The tail latency](hot-tail-latency.md) has the next two.

1. **Build each large segment once, and ship it.** The voters of a hot cell get no queries and had spare CPU time. One follower merges, classifies and compacts, and the caches fetch the result through the copy tree,
   with a row mapping for the deletions since then. A cache then only flushes. That removes the merges of cause 4 and the work after `Begin`, and the donor has no deleted rows after the seal.
2. **Until then, cancel a cache's large merge at `Begin`** instead of waiting for it: `MaintenanceTask` must check for its cancellation between parts.
   Run a node's classification, builds and staging builds on one thread, flushes first, so that their share is bounded.
3. **Keep FIFO order while the backlog is short.** `ReadQueue.maySend` should start overtaking only once the oldest read has waited for some hundred milliseconds.
   That costs as much latency at the start of a real overload, which the overload tests must weigh.
4. **Give the donor's voters caches of the new cell from the start** (`SplitPolicy.inheritCaches`), since the planner adds them at the worst moment anyway.
5. **Report the rows per hot scan in `jump`.** Where the ball cannot be pruned, 120 s of inserts multiply the work of a query, and no scheduling keeps a fixed rate within the target.
   A second test with a hot region of constant size would separate that from the cost of splits.
