# A sudden large hotspot fails requests to its cells (open)

**Found by** the runs in [scale.md](scale.md). [The planner's part](planner-orders-too-many-replicas.md) is fixed, and has the figures of what still fails.

- **Queries** wait for half of their timeout while read replicas are copied, and are then refused as overloaded. Only faster copies would help.
- **Writes** above the leader's capacity are not refused early: they time out, with an unknown outcome. In the simulator they contend for 1,000 ids.
- **Writes that start after the replicas were ordered** find more members than the leader can keep current, and the planner removes none for that. With 124 members,
  5,000 writes/s for 12 s had 20,000 timeouts; no node was marked as down, and no other cell failed. More members were not tried. Removing members was not built,
  because it would turn the failed writes into failed queries.
- **Other cells.** With nearly all of 64 nodes in the hot cell, two of six simulated runs failed a few queries to cells on other nodes (10 in one). The cause was not traced.

16 real nodes and their generator shared three cores, so no node was isolated from the load. One run per row, of `hotspot-ending` with 200,000 points and
90% hot queries. No node died or was marked as down, no write was lost, and no checked answer was wrong.

| Load | During it | Afterwards |
|---|---|---|
| Steps from 1,000 to 15,000 queries/s and back, 580 hot writes/s | About 80% of the queries were refused or dropped by the generator; no write failed | 193 and 54 of 10,000 queries were refused |
| 1,000 queries/s and 5,000 hot writes/s, which saturate the machine | 116,000 of 240,000 requests failed, 66,000 of them writes with an unknown outcome. `status` twice showed a node as not answering, for about a second. | **Failures continued for about 20 s**, while the cells split and the generator's queued writes ended: 12,300 requests |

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
