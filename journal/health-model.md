# One health model

## Problem

An evaluation of 0.3.0 stopped two of three nodes. `status` listed all three as up with 0 points and exited with 0, and no log
or metric changed. With 80% of the queries refused, the dashboard said "Healthy". Each interface derived its own verdict, from
figures that only the directory had. Each status request also listed every cell on the directory's event loop.

## Design

`ClusterHealth` is a list of problems, at most one of each kind, so its size is constant. The directory's leader evaluates it
every 0.4 s on a worker, directly after a round of the planner, and returns it with the reply to each load report. Every node thus
has it for its metrics, log and probes without a further message. Status requests share the next evaluation, and the reply is
encoded on the worker too.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| When is a node absent? | The failure detector's verdict. After the loss of the directory's leader it needs an election, the first reports and 3 s, which exceeds 5 s by arithmetic. A shorter timeout would start needless repairs. | A node whose report is 1.3 s old is pinged, and is `UNKNOWN` if it does not answer. No decision depends on that state. |
| What is known without the directory? | Pings between all nodes: a million connections at 1,000 nodes. | Metrics and logs report only the directory, and omit the other series. A status request makes one node call the others. |
| Should `/readyz` fail in an outage? | Yes: a load balancer would remove every node for one unavailable cell, against the fifth guarantee. | It fails only on a node that has not recovered or is cut off. `/readyz/cluster` answers for the cluster. |
| How is overload seen? | Refusals alone. Clients hold excess queries back, so nodes refuse few. | The demand that clients announce minus the queries taken, and the share of marked replies. |
| Do refused writes count? | As overload: an import runs at that limit by design. | Only as a counter and an alert. |

A first version called every group unavailable that had no leader for 3 s. In 1 of 60 simulated runs that stopped a single node,
it raised a false alarm: an idle group elects only once its leader's node is declared down. That timeout now starts when none of the
group's voters is `UNKNOWN`.

## Measurements

On a shared 32-core machine, so these are hints. `python/run-checks -s tests/test_health.py` stops a majority in a cluster of five,
with the directory's leader if it is a voter. The table has the seconds until the last of `status`, `/v1/cluster`, the metrics, the
log, `/readyz/cluster` and the dashboard reported it.

| Lost majority | Killed | Paused |
|---|---|---|
| A cell | 1.1, 1.1, 1.6 | 3.2, 1.7, 2.3 |
| The directory | 2.8, 2.9, 2.8 | 3.5, 2.9, 3.7 |

Before a node shortened its wait for a directory that it knew to be unavailable, the last case took 3.1 to 4.8 s.
The dashboard of a paused node shows that after 4 s, where it took 16. `HealthTest` holds every node to 5 s in simulated time; it
passed 160 outages, and 80 runs with one stopped node had no false alarm.

With 33,000 cells and 1,000 nodes (medians of three runs), an evaluation takes 17 to 20 ms of a worker. A summary adds 3 to 4 ms and
has 0.2 MB; the full status adds 36 to 42 ms and has 4.3 MB, which the event loop only copies.
