# A sudden large hotspot fails requests to its cells (open)

[Caches](cache-policy.md) and [stripes](stripes.md) have since replaced the read replicas of this page.

**Found by** the runs in [scale.md](scale.md). [The planner's part](planner-orders-too-many-replicas.md) and
[the failures of other cells](hot-cell-sheds-other-queries.md) are fixed. One run of `HotspotContainment 1000 2000 60 1 50 15 1`, with 1,000 simulated nodes:

| Requests | Failed |
|---|---|
| 1.5 million hot queries in 15 s | 144,000, all in the first 10 s |
| 75,000 hot writes, which contend for 1,000 ids | 25,094 refused, after about 8 s of the client's retries; 1 unknown |
| To other cells during the hotspot, and to any cell after it | 0. No node was marked as down. |
| In the next 40 s, with 10 nodes killed and 7 isolated for 10 s, no two of them voters of one group | 0 |
| Before the hotspot, when the 2,000 idle clients start at once | 603 in 6 s, as cell 1 counted as unavailable. Not traced. |

- **Queries** wait for half of their timeout while read replicas are copied, and are then refused as overloaded. Only faster copies would help.
- **Writes** above the capacity are refused, but [still end unknown](overloaded-writes-end-unknown.md#still-open) on nodes that stall.
- **Writes that start after the replicas were ordered** find more members than the leader can keep current, and the planner removes none for that. With 124 members,
  5,000 writes/s for 12 s had 20,000 timeouts; no node was marked as down, and no other cell failed. More members were not tried. Removing members was not built,
  because it would turn the failed writes into failed queries.
- **250 hot cells on one node** get about three read replicas each in the fluid model. That relieves the node within 4 s if they need 10 cores. At 32 and 64 cores,
  five nodes stay saturated, at up to 1.5 and 3 times their capacity: `QueryLoadTest.relievesANodeWhose250CellsAreOffered32Cores`, which passes with caches and stripes.

16 real nodes and their generator shared three cores, so no node was isolated from the load. One run per row, of `hotspot-ending` with 200,000 points and
90% hot queries. No node died or was marked as down, no write was lost, and no checked answer was wrong.

| Load | During it | Afterwards |
|---|---|---|
| Steps from 1,000 to 15,000 queries/s and back, 580 hot writes/s | About 80% of the queries were refused or dropped by the generator; no write failed | 193 and 54 of 10,000 queries were refused |
| 1,000 queries/s and 5,000 hot writes/s, which saturate the machine | 116,000 of 240,000 requests failed, 66,000 of them writes with an unknown outcome. `status` twice showed a node as not answering, for about a second. | **Failures continued for about 20 s**, while the cells split and the generator's queued writes ended: 12,300 requests |

**The generator explains nearly all of that delay.** It keeps 50,000 writes in flight, and delays the others instead of dropping them. With five nodes and
10,000 hot writes/s it sent them 12 to 13 s late on average, and its client retried each for up to 10 s more. Queries failed for 26 s after the hotspot's scheduled end,
and for 21 s with [a bound on the cells' backlog](overloaded-writes-end-unknown.md); one run each. The simulated generator has no queue, and on 1,000 nodes no request failed that started after the end.

**Test.** `HotspotContainmentTest.scaleOutMarksNoNodeAsDownAndItsFailuresEnd` ends with the expected failure.

## The 128-server case of `HotspotScaleOutTest`

It requires an end of the failures within 12 s, which depends on the size of the first step. That size follows noisy reports, so any change of the random stream draws it again.
On 6fc9491, seeds 1 to 8 got 41 to 70 read replicas and passed. Seed 9 got 34, since `isHotspot` turned false 0.6 s after the first order: the steady share of a
cell that dominates the cluster follows that quickly. Its second step came 8 s later, and each step disturbs the leader.

| Attempt | Result |
|---|---|
| A hotspot stays one until its first copy ends | 73 and 83 replicas on two seeds, whose leaders saturated |
| The same, but adding only above the limit utilization | Three of eleven seeds failed, with 73 to 95 replicas |

The leader's prediction does not bind here: a renewal costs these slow nodes over 2 ms, and the estimate stops at 1 ms.
