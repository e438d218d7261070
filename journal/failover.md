# A node fails at peak load

Release 0.4.0 had been measured with faults on 6 nodes for 20 s each, and on 98, where the worst second had p99 272 ms and a write took 1.8 s.
`tools/node_faults.py` now applies a longer schedule to one node: pause, resume, kill, start, orderly restart, and a kill that
lasts until the repair. That showed failed queries, which the short runs had missed.

The runs on 6 one-core nodes had 2 million points, TLS, 60 clients and 580 writes/s, at 70 to 80% CPU before the fault. Each figure is one run on
`drives` and one on `towns`, on two virtual machines. The causes come from the CPU time of each thread per second, and from the attempts of each slow query.

| Build | Failed queries | Worst second's p99 in ms: resume, kill, start, repair | Longest write |
|---|---|---|---|
| 0.4.0 with small changes | 37,805 and 74,721 | 54, 136, 602, timeout; 44, 181, 59, timeout | 6.5 and 4.4 s |
| Elections per node, `drives` | 10,090 | 59, 477, timeout, 3,555 | 3.1 s |
| Also compilers and copy threads at a low priority, `towns` | 46,040, all in the repair | 13, 58, 49, timeout | 1.7 s |
| **Elections per node, compilers at nice 7, paced copies** | 0 and 0 | 26, 70, 84, 79; 34, 86, 39, 68 | 1.2 and 1.1 s |

The wrong guess was that leases and hedges cause the slow queries. A paused node cost almost nothing: its queries were hedged, and the
other replicas' leases outlast the election.

## The repair

15 s after a kill, every node sent and received copies at up to 100 MB/s, and all were saturated for 4 to 8 s.

| Option | Finding |
|---|---|
| Copy threads at nice 10 | Still 46,040 failures: TLS and the codec run on the event loop |
| A lower fixed rate | Not built. It would slow read replicas and the repair of an idle cluster. |
| **The receiver takes 10 KB per queueing delay of the busier end, and at least 2 MB/s** | No failure. A cell of 28 MB takes 3 to 11 s instead of 1 to 3. |

Only the leader knows whether a learner is to become a voter, so it says so when it names the source. Copies for read replicas and for lagging
voters are not paced. The price is a longer time with two replicas in a busy cluster.

A restart takes 12 to 14 s on one core, so its repair often began just as the node returned, and emptied it. The planner now cancels a repair
if no copy has finished by then. A longer repair delay would prolong every real loss.

The longer copies also showed that one refusal by the new learner limited a client's reads of the whole cell to ten per second. Voters are now exempt.

## The compilers

The first failure in a process's life takes branches that C2 had left out, on every node and client at once. The compilers then used 10 to 25% of each
core over a second, and far more in bursts. At equal priority they left the event loop a third to a half of its core. The slow queries after a restart
were on the *other* nodes.

| Option | Finding |
|---|---|
| **Both compilers at nice 7 once the node has started** | See the table above. On a saturated node, slow code runs longer ([JIT](jit-and-gc.md)). |
| No speculation (`PerMethodTrapLimit=0`) | Compilation after a kill fell to 5% of a core. The run's machine was saturated with and without it, so the latency is unknown. It costs 4 to 9% CPU. |
| A slow start, or queries that warm the node up | Not built, because the cold node seemed harmless on 6 nodes. The runs on 16 refute that. |
| The AOT cache by default | Not adopted. Of 8 s of start-up on one core, compilers take 52%, mostly for the kernels, and class loading 9%; the cache holds no compiled code. |

## Writes

A write waits up to 1.06 s for the lease of a killed or paused node. A closed connection does not prove that a lease holder has stopped, so
that wait stays. Everything else had to fit beside it.

| Cause | Change | Gain |
|---|---|---|
| A client's timeout, then an election timeout of the ID shard, then both again for the cell | An RPC timeout or a failed ping starts elections in all groups of that leader (`LeaderMonitor`). The election timeout is unchanged. | Longest write in a simulated pause, median and 90th percentile of 45: 744 and 1,101 to 465 and 817 ms when idle; 595 and 1,170 to 439 and 639 under load |
| The planner evened out the leaders by ordering transfers to the failed node. They ran at its return, when it refuses writes or waits for leases. | An optional transfer needs an answer from every member. | At a resume, 1.1 s to 0.1 to 0.2 s |
| A node exited with valid leases. | After SIGTERM it stops reading, and stays until they have expired. | 1.0 to 1.2 s to 0.2 to 0.3 s; stopping takes 1.1 s longer |
| A move gave the leadership to the new voter, which must assume the worst after its snapshot. | Older voters go first. | Not measured alone |

Delaying all transfers in the planner by 5 s was tried first. It also delayed the balancing of a new cluster, and six planner tests failed.

A stopping node used to ignore `TimeoutNow`, which stops proposals for 600 ms. It now accepts the leadership and hands it on.

## Hedges

A coordinator with few calls to a paused node could not open a connection for a hedge until 400 ms had passed. It now pings at the first check,
and treats the node as stopped if the ping is unanswered for another hedge delay. Treating one slow reply as a stop had collapsed a cluster
([scale](scale.md)). This matters only above 32 nodes, and its gain was not measured alone.

Each client reconnected to a killed node five times per second, with a new TLS engine. The engine now follows the TCP connection, and the interval
grows to 1 s. Neither change was measured alone.

## Sixteen nodes

Two virtual machines ran 8 one-core nodes each, and a third ran 180 clients: `towns` with 4 million points and one seed, TLS, 20,000 queries/s and
580 writes/s. p99 reached 25 ms at about 26,000 queries/s, mostly because of the tunneled network; the nodes were half busy, and served 46,000 without an error.
The hotspot runs add 40% hot queries and 5,000 writes/s. The first run of each kind lacks the two fixes at the end of "The repair".

No request failed, no write was lost and no checked answer was wrong. Each entry is the worst second's p99 in ms, in three runs; the target is 50.

| Fault | Uniform load | Hotspot |
|---|---|---|
| Pause for 7 s | 26, 20, 25 | 38, **379**, 41 |
| Resume | 22, **506**, 41 | 31, **68**, 33 |
| Kill | 45, 39, 26 | **76**, **72**, 38 |
| Start, 3 s later | **334**, **53**, **1,188** | 48, **54**, 46 |
| Orderly restart | **69**, 36, 26 | 50, **68**, **51** |
| Kill and repair | 26, 39, 34 | |
| Longest write, s | 1.12, 1.11, 1.08 | 1.11, **1.77**, 1.19 |

- The hotspot's move, 15 s after the orderly restart, is left out: p99 was 1.1 to 1.8 s, and a write took up to 2.0 s.
- The 506 ms came 5 s after the resume, with a rebuild's handoff and eight leadership transfers. No node was saturated. The cause is not known.
- **A start is the open problem.** For 2 s after the node begins to serve, some queries take up to 2.3 s, while its core is saturated and the others are not.
  Probably it takes queries while it catches up, and clients do not hedge them because it answers others. Refusing queries until then was not tried.
- Three earlier runs had the generators on the nodes' machines, and a starved generator gave 78 to 166 ms at the first kill. One had a kill at the moment of the hotspot's move: 2.4 s.

## A pause that overlaps a dead voter

On 98 nodes such groups had returned 7 s after the pause. That was not reproduced. With 2,000 clients, the group answered about 1.5 s after the resume on 16 real nodes,
and 1 to 2 s after it on 64 simulated ones. One run each. Handshakes of all clients with the resumed node remain a possible cause.

That pause also overlapped the dead voter's replacement. `PauseBesideDeadVoterTest` starts it 12 to 20 s after the kill: in 200 seeds with one client,
every search and write that started 2 s after the resume succeeded within 1 s.

## Nodes that lack CPU

Two `chaos` runs of four nodes, on 18 shared cores at a load average of 100 or more, violated guarantee 5 and no other. A model read their histories and logs.

- **455 violations, starting in a pause.** The cluster was saturated: after the fault had ended and the cluster had recovered, it still refused about two thirds of its requests.
  The 20 printed reads failed after 5.1 to 5.3 s, which matches the longest wait for a credit at the client. `ReadQueue` reports such a read as `UNAVAILABLE`
  if it has seen neither congestion nor a recent answer, so the error named a missing majority.
  One repeat of that round, with the same seed on three cores of a less busy machine, had no failed request; the slowest read in the pause took 1.3 s.
- **23 violations, during a one-way fault.** Writes of one ID shard reached their timeout of 10 s. Searches took a median of 0.1 to 0.8 s in that period.
  The same options with only one-way faults, on four cores of a less busy machine, had no violation in 31 faults; the slowest write took 2.4 s.

The suspect was the leadership transfer across a cut link. It needs a responsive successor that exchanges a ping with the absent voter, which a paused
node or one with a one-way fault cannot do. A simulation then delayed all messages, transferred an ID shard's leadership about once per second, and blocked one direction
of its leader's links for 6.3 s. Each entry is the range of the slowest write, in seconds, over 12 seeds:

| Delay per message | Build | No fault | Leader receives nothing | Leader sends nothing |
|---|---|---|---|---|
| None | 0.6.0 | 0.0-0.1 | 1.3-2.8 | 0.7-1.4 |
| None | 5a1be96d | 0.0-0.1 | 1.2-2.8 | 0.4-1.5 |
| 0-200 ms | 0.6.0 | 2.3-5.9 | 3.3-8.4 | 3.0-6.6 |
| 0-200 ms | 5a1be96d | 2.2-5.5 | 3.3-6.9 | 2.8-6.9 |
| 0-400 ms | 0.6.0 | 5.8-12.5 | 7.9-14.0 | 5.1-15.5 |
| 0-400 ms | 5a1be96d | 5.4-11.6 | 7.6-13.2 | 6.5-16.8 |

So delays and transfers alone can exceed the timeout, in both builds, and nothing was changed. That makes starvation the likely cause of the second run, but does not prove it:
the logs record no elections, so why that shard failed before the others is not known.

## Detectors

`PeerState` is the one judge of whether a peer answers, with one timeout from which the RPC layer derives its intervals. `FailureDetector` alone
decides that a node is down; the planner had a second limit on the age of reports. `PeerContacts` only records Raft traffic, by node id, because a
successor at the same address must not count. `CellMonitor` judges cells, not nodes, and stays. `ClockDrift` replaces three margins.
