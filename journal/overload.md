# A saturated cell with 2,000 clients

On 1,001 nodes, one hot cell was never relieved: the planner ordered read replicas eleven times, the cell stayed at 12 to 16,
and its replicas received several times the demand.

## Reproduction

The simulator charged no CPU for messages, so it could not show this. `HotspotSimulation` does: 90 us per socket call, 2.5 ms per
handshake, and production nodes and clients. A cost factor multiplies the costs and divides the clients, so that a run takes a
minute. Thresholds in milliseconds are not scaled, which makes large factors pessimistic: at 10, the leader of 40 read replicas
cannot keep up with writes that real nodes handle.

Each row adds to the previous one, in a single run of seed 1. The hotspot is about ten times the capacity of three voters.

| Change | Factor | Result |
|---|---|---|
| None | 5 | No recovery in 19 s. For 24,000 queries/s, the nodes received up to 200,000 searches, 106,000 scans and 162,000 pings per second. |
| The throttle counts every attempt, also on coordinators, and starts on silence as well as on a refusal. Pings back off. Clients use a subset of the read replicas. | 5 | Fewer messages, but no read replica in 19 s |
| Connections are earned by answers. Probes use shared proxies. | 8 | None. When a replica answered a ping, all waiting queries went to it at once. |
| The silence lasts while attempts are withheld. The model flushes once per turn, as the transport does. | 8 | None. Pings alone kept every socket active, and a turn took about as long as an election timeout. |
| Client connections are read in rotation, 24 per turn, and 4 are accepted per turn. A slow but live peer is pinged less often. | 5 | First recovery: shedding ends after 15 s |
| Hedges open no connections, and stop after a few unanswered attempts | 5 | 15 s |
| Voters get no new connections once a cell has 6 read replicas, or while it is silent | 5 | 12 s. The new replicas had waited in the source's listen queue, behind clients. |
| The planner learns the cost of a scan in 1 s while nodes shed | 5 | 9 s. It had predicted 46% for replicas that were shedding. |

## Wrong guesses

- **A window of outstanding queries per cell.** Not built: a query that waits for another, unavailable cell would hold its slot and
  block healthy queries.
- **Admit while decayed attempts are below twice the decayed answers.** Both decay alike, so a client that had reached the limit
  sent nothing for almost a second. A token bucket replaced it.
- **Client changes alone.** Every loop that they closed exposed another. A node must keep its turns short whatever clients do.

## On machines

98 nodes, 2,000 clients, 5 million points; the conditions are those of `journal/scale.md`.

| Load on one cell | Result in the two hotspot phases |
|---|---|
| 40,000 queries/s and 5,000 writes/s | Over 20 read replicas after 3 s, and no failed write. Shedding ended after 11 and 27 s: the limit of 40 replicas is about what this load needs on these machines, and the cell split meanwhile. |
| 22,000 queries/s and 1,100 writes/s | Shedding ended after 4 and 5 s. From 10 s on, one-second p99 was 24 to 76 ms, against about 20 ms for uniform load. |

On 224 nodes with 50 million points (`docs/capacity.md`), every hot cell had dozens of read replicas within 5 s. The second hotspot was still
shed for 45 s, because about four cells each received all of its 100,000 queries/s. The answers fell to 42% of the demand at 74% mean CPU.

**Not solved:** admission sees only the local scan queue. A coordinator admits queries whose remote scans then wait for seconds, and
that work is wasted when they time out. A limit on a node's waiting queries was not built, because queries that wait for a cell
without a majority would then displace healthy ones. It needs a limit per remote cell, checked before the home scan.
