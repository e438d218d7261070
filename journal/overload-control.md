# Overload control by proportional feedback

## Problem

The [credits of 0.4.0](admission.md) kept the goodput, but missed the latency target of an overload, could collapse near capacity, and let
a client's expensive queries delay its cheap ones. Real runs below use 3 one-core nodes and 4 clients on an 8-core virtual machine whose
speed varies by about 30% between runs. They are single runs unless stated. Simulations use `MeteredCluster` with 6 nodes.

| Symptom | Cause | Evidence |
|---|---|---|
| p99 of 370 to 570 ms for two seconds | Partly the measurement: a cold generator started at the full rate | With a warm one, 0.4.0 had 205 to 216 ms for about one second |
| Those 200 ms | A client served its queue in order until it was 200 ms old, because it could not tell an overload from a stall | p99 over a whole overload was 159 to 189 ms, and 340 to 700 for far queries |
| Errors and p99 of seconds near capacity | Old queries went only to a node with a load below 2.5 ms, which a busy node never has | After a node was killed at 70%, 2,692 queries failed behind 0.3 s of backlog |
| Low saturated throughput | Every reply above 10 ms was marked, so windows halved and batches were small | A prototype with only longer, steady queues answered 12 to 25% more on `drives` |

## Design

- **A reply reports congestion**, the delay of its two rounds over a target, and the window changes in proportion. Pauses for last
  credits start at half of the target, with a probability that rises with the delay.
- **The node decides whether there is an overload**, by comparing the demand that requests report with their number (`DemandMeter`).
  It sees all clients, whereas one of 100 clients has too few queries for a trend. A client holds back its late queries only if its own
  backlog is increasing too (`ReadBacklog`), which protects light clients, batches and fixed numbers of callers. Otherwise the order is FIFO.
- **Each cost class has its own credits.** The client predicts the class from `k` and the norm (`CostPredictor`), and all rounds of the
  query wait in that class. Cheap queries beside their own client's far flood went from a p99 of 0.6 to 1.3 s to 12 to 19 ms (simulation).

An overload shorter than half of the timeout is treated as a hotspot or a burst: its excess is answered late instead of failing. Nothing
distinguishes the two at their start, and a hotspot must fail no query. [Later](hot-tail-latency.md#the-clients-order), FIFO order was kept for longer.

## What failed on the way

Simulation, p99 of the answers at twice the capacity, with 100 clients unless stated:

| Attempt | Result |
|---|---|
| Late queries go where the latest reply showed under half of the target | 0.8 to 4.9 s. The delay oscillates, and a sixth of the replies were that low. |
| The same with a mean of 250 ms | 79 ms for one cell, but 1.2 s for far queries |
| Late queries go once the client's backlog has had no peak for 250 ms | 165 ms to 1.7 s. One client is often served fully for that long. |
| The node's demand meter (chosen) | 56 to 65 ms after the first second |
| A threshold of 25% excess demand | Twice the highest rate is only 1.2 times the saturated throughput of `drives`, so late queries were answered: 214 ms on real nodes. It is 10%. |
| Later rounds of a query in the class of its measured cost | They waited up to 350 ms behind new queries, because the windows saw a mean of both delays |
| Later rounds ahead of new queries within a class | No gain (46 to 50 ms, 8 clients). With a socket call per query, the wait is in the turns and not in the queue. Removed. |
| Counting a turn once, twice, or its messages three times | 86, 72 and 73 ms. Twice cost far queries 15% of their throughput, so the third is used. |
| A prediction that follows every answer | Batches lower the measured cost, so the class changed under load, and the old class's backlog was answered late: 0.7 to 1 s on real nodes. Answers under load now only raise it: 45 to 52 ms. |
| Shedding only if all replicas report an overload | Read replicas that are still being copied report nothing, and a hotspot's backlog stayed for 15 s |
| One target of 14 ms | On `photos` and `tiles` at 70% of saturation, a quarter of the seconds had timeouts; with 24 ms none did. The target now grows with the query's cost. |
| A floor of 1,000 instead of 2,500 writes per core in a flood | Cheap queries had 32 and 31 ms on real nodes, and an import took 53 instead of 23 s. Not adopted. The 690 ms of an earlier run did not recur on a later build with the write path compiled first. |

Three later changes, each by itself (simulation, 8 clients):

| Change | Gain | Cost |
|---|---|---|
| Squaring a congestion above 1 in an overload | Steady p99 of far queries from 48 to 42 ms | 3% of their throughput |
| Half the growth once a queue has formed | Their p99 over an overload of 2 s from 47-51 to 44-46 ms | 5%, and 3% for one-cell queries |
| An overloaded node's credits go first to the cells that prefer it | 20,500 instead of 15,000 answers/s at ten times the capacity, since passes are shared | None seen |

## Results

`tools/query_benchmark.py --nodes 3 --client-cores 5 --duration 5 --data="--family=blobs --count=500000 --seed=21"`, and seed 22. The third run and
the second of far queries were not made, and the releases did not alternate. No write failed in an overload, and no checked answer was wrong.

| Load | Answers/s, relative to the highest rate | p99 of the answers (ms) | 0.4.0, another seed (ms) |
|---|---|---|---|
| 2, 5 and 10 times, seed 21 | 1.30, 1.57, 1.29 | 37, 27, 31 | 168, 159, 159 |
| The same, seed 22 | 1.65, 2.16, 2.00 | 29, 28, 30 | |
| Far queries, seed 21 | 1.62, 1.42, 1.17 | **492**, 45, **55** | 537, 705, 338 |

The second in which the first queries expired had a p99 of 33 to 229 ms. After an overload, at most 14 queries failed, all in the first second.
At ten times, the answers were 82 and 92% of the best step's, and 72% for far queries; the generator shares the machine. The 492 ms come
from a backlog that remained in the overload's last second, for a reason that was not found.

Cheap queries never failed. Their p99 was 14 and 8 ms beside far queries (which did not saturate the nodes), 22 and 21 beside large `k`,
and 36 and 24 beside a write flood. In one run of an earlier build it was at most 23 ms per second during an import, and 6 after it.

## Not solved

- Between the highest rate and about 1.1 times the saturated throughput, the excess is too small to detect, and queries wait in order.
- With 100 clients at twice the modelled costs, the simulation has a p99 of 50 to 75 ms, and 100 to 340 ms in an overload's first second:
  the initial windows of all clients arrive before any feedback. `OverloadTest` checks 50 ms with 8 clients.
- A node that has not compiled its code yet cannot serve 70% of its later rate: it had a p99 of 0.7 to 3 s after 8 s of warm-up.
- Expensive queries with an ordinary norm and `k` share the credits of their client's cheap ones.

## Constants

The command counts the numeric constants of query and write control. Add the three that `Limits` holds for client and node together.

```sh
git grep -hE 'static final (int|long|double|float) ' REVISION -- \
  '*/main/*/server/query/*' '*/main/*/InputPacer.java' '*/main/*/OutboundConnection.java' \
  '*/main/*/rpc/[GHLR]*' '*/main/*/rpc/CreditWindow.java' '*/main/*/rpc/DemandTrend.java' '*/main/*/rpc/Peer*' \
  '*/main/*/client/'{SearchSender,CostPredictor,UploadWindow}.java \
  '*/main/*/server/*/'{ShardLeader,CellMonitor,CellWriter,CellLeader,ReplicaSet,MemoryUsage,WriteAdmission,WriteQueue,WriteThrottle}.java | wc -l
```

It gives 120 for 0.3.0, 117 for 0.4.0 and 112 now, or 115 with those. The target of 60 is missed. Deleting the client's trend detector and sharing the backoff,
token bucket and moving average saved about as many as the prediction, the demand meter, probes of read replicas and query loops added.
