# A client kept its own link congested

- **Found by:** The developers (models), in [three runs on many machines](where-the-time-goes.md). One machine of load generators lost 40 to 55% of its CPU time to its host. Its queries then failed
  for 13 to over 45 s, while the nodes had spare time.
- **Cause:** A client judged each node by its silence alone. When the client's own packets were late, every node seemed to have stopped. It pinged them all, hedged without a limit,
  failed its calls after 0.4 s and repeated them. That traffic kept the packets late.
- **Fix:** `SharedDelay`. Only the silence beyond the delay that all peers share counts against a node. As in TCP's RACK, the evidence is the order of the replies.
- **Test:** `CongestedClientTest`, which fails without the fix.

## Options

In the simulator, 8 clients send 400 queries/s to 40 idle nodes for 20 s, through one link that carries 600 messages/s. It stalls once, at the start. Entries are for stalls of 0.5 and 2 s.

| Rule | Seeds | Messages per query | Failed, of 8,000 | Queries over 100 ms | The link's backlog at the end |
|---|---|---|---|---|---|
| None | 1 | 3.4; 3.3 | 7,549; 7,647 | | 15 s |
| Subtract the time since the latest answered call, once 8 peers have later calls | 3 | 1.12 to 1.47; 1.07 to 1.09 | 0 | 2,164 to 7,961; about 3,300 | Up to 0.1 s |
| That, and expect at least the latency of the fastest recent calls | 6 | 1.02; 1.03 to 1.04 | 0 | About 720; 2,730 | 0 |
| **The same, but only for a delay over 50 ms, which 8 different peers share and their loads do not explain** | 2 | 1.03; 1.04 | 0 | | 0 |

With the first rule alone, the backlog settled at 0.1 s in one seed. A client then had fewer than 8 calls in flight, and pinged for every second one.
The second rule also took the saturated voters of a hotspot for a congested link, and failed four cases of `HotspotScaleOutTest` and `OverloadTest`.

## Real machines

**The fix helps less there.** On 128 nodes, one generator machine with 51 clients had its packets delayed by 0.7 s for 3 s, and its link capped at 45 Mbit/s from then on. The builds alternated.

| Sent by that machine, per query | 0.7.0 | With the fix |
|---|---|---|
| Pings | 1.26; 1.44; 1.46 | 0.53; 0.49; 0.50 |
| Search requests | 1.00; 1.04; 0.94 | 1.22; 1.20; 1.19 |
| Reports of failed requests, in all | 700; 809; 766 | 320; 303; 342 |

Both builds failed requests; the runs kept no count of those. On 1,000 nodes with the fix, five generator machines with 27 to 59% of steal still failed queries.

Not built: a budget for pings. It would leave the retries and hedges, and slow the return of many nodes after a partition.

## Cost and limits

- A client whose calls are all slow notices a paused node up to 0.2 s later. One that hears from none of 8 or more nodes fails those calls up to 3 s later. A closed connection fails them at once, as before.
- Nodes do not use the rule, because [a slow node](slow-nodes.md) must notice its own congestion.
- **Many light clients behind one full link still collapse.** Each has too few calls in flight to see a shared delay before it has escalated. The table divides the same 400 queries/s among more clients, with one seed, under an earlier form of the last rule.
  The evidence would have to be shared among the clients of a machine.

| Clients | Failed queries after a stall of 0.5 s | 2 s | 4 s |
|---|---|---|---|
| 1, 8 | 0 | 0 | 0 |
| 20 | 0 | 0 | 1,078 |
| 50 | 0, at a lasting backlog of 1 s | The same | 4,855 |
| 200 | 4,637 | 4,843 | 4,970 |

`lightClientsDrainTheBacklog` is the expected failure.
