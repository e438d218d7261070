# Refused writes to healthy cells

## Problem

Promise 5 failed rarely, in three kinds of test. Each refusal came after about 3 s, with a request timeout of 10 s.

| Evidence | Cause, from message traces |
|---|---|
| Seed 213704 at `72f06ac` (full disk) | An idle cell was ordered to transfer its leadership to the node with the full disk. That node had synced everything, so proposals stopped, but it ignores `TimeoutNow`. The transfer timed out after 0.6 s and started again 20 ms later. A move that had already waited 1.1 s in its first cell found the second one closed for 2.4 s. |
| Seed 250031 at `72f06ac` (a leader that receives nothing) | No single fault: the followers had no demand for 0.5 s, then the leader began to send appends for a read of its own, which reset their timers until it stepped down 1.2 s later. An election and the wait for its lease followed. |
| 2 refusals in 60 minutes of `coppice chaos` | A merge took 3.4 s while a node was stopping. Not traced; a stopping node also ignores `TimeoutNow`. |
| 4 of 1,060 writes in the [audit](audit.md), with two isolated nodes | All shards of a node share its verdict on a cell. One shard's probe failed, and an idle leader of another shard, which had no reason to step down yet, refused after 0.3 s. Reproduced in the simulator; the audit's own run was not repeated. |

The common mistake was to read slowness as an outage: an intent older than 3 s, or one probe without an answer in 2.5 s.

## Options

| Option | Result |
|---|---|
| Longer thresholds | Not built. Delays add up without a bound, and every refusal in a real outage would be as slow. |
| Never refuse before the deadline | Not built. The client repeats an attempt after 4 s, so every refusal would be reported as unknown, and writes to a lost cell would fill the queues that healthy cells share. |
| Refuse early only on evidence (chosen) | A failed probe, a silent majority of the cell's nodes, and the shard's own quorum. Responsive nodes get 10 s. |
| Ignore the appends of a leader that answers no pings | Not built. It would shorten the second case by about 1 s, but an overloaded leader looks the same. |

Waiting longer needs one more change. A request used to be admitted as a whole, so its healthy ids would now wait with the
others and be refused at the deadline. After 0.3 s they go ahead in a log entry of their own. The stored format already
allowed that, because a retry could admit the ids that an earlier attempt had refused.

A reconfiguration now offers the leadership to each voter once, and then ends.

## Clients behind a cut link

A client sends every second attempt for an unresponsive leader through another node, as nodes do. Most unresponsive leaders
are down, and a relayed write to a paused one would cost another 0.5 s and leave its outcome unknown. The relay therefore pings
the leader first.

`WriteAvailabilityTest` has one test for each change. On `72f06ac`, 10 of its 12 cases fail; the isolated leader fails in one
of three.
