# Recovery of lost groups

**Problem.** In 0.3.0 a group that lost its majority for good, or halted, had one remedy: restore an export into a new
cluster. An audit erased two voters of a cell; its searches failed for good, although the ID shards held every vector.

Each point is stored twice, in a cell and in an ID shard, and every node caches the directory's map. `coppice recover`
rebuilds one copy from the other. The options in the tables were compared by reasoning; only the chosen ones were built.

## Fencing the old group

| Option | Assessment |
|---|---|
| A `Fence` entry in the log of every cell and ID shard, with steps recorded in the directory (the first design) | Two more stored states per machine, and no way to start if the directory is lost. It does not stop two old voters from answering a stale client. |
| A tombstone on the surviving voter, which the restart rule then needs | Fails if all voters were lost, or if the survivor had been demoted. Nodes that were cut off can also hold a cell that no other node has heard of. |
| **Halt the survivors, and evict every absent node** | One rule. The state is a fact of the cluster map, which every present node makes durable, so it outlives any group. |

A node asks eight others for their maps at its start and after a pause of 4 s, and holds its requests meanwhile. The survey
waits 5 s for a node, so a paused node that is evicted always checks. A node that keeps running behind a partition cannot
be fenced without making all reads depend on the directory; the operator must stop it. That is why recovery is not automatic.

That check and one notice from the coordinator were not enough. In seed 1064385 at 6219308, three evicted nodes resumed while the only
survivor was down. They removed it from their groups, so neither side contacted the other again, and two clusters kept running.

| Option | Assessment |
|---|---|
| Hold requests until every peer has answered | One dead node would block every restart. |
| Repeat the check until a peer answers | Misses a partition, which starts no check. |
| **About four nodes per second notify the evicted addresses, indefinitely** | Ends the second cluster once the two can communicate. A node with a new address announces it to nodes that are down, which answer with a notice. |

A notice from a cluster that the receiver has evicted is only logged; after two opposite recoveries, both sides would otherwise set their
data aside. A seed also gives a joining node no map until its own check has ended: in seed 4033881 at 58bb585, a node rejoined with the
map of another evicted node, and brought back a cell that no longer existed. `EvictionTest` covers these cases.

Three kinds of message can still be in flight, and the receiver's map decides about each:

| Message | Refused because |
|---|---|
| A write of a lost shard's leader | It carries an older version of the recovery fact. A watermark would not do: it stops insertions, and not deletes. |
| A lost donor's `Stage` or `Activate` | The donor is retired. |
| A call of an earlier coordinator | The fact's version is a ballot. |

## Finding the lost leaves

The tree's owners do not suffice: a lost donor may have sealed leaves that their recipient never activated. The lost leaves
are the complement of what live cells own. Cells start no handoff while the fact lists a group, and the coordinator reads
them all until two successive rounds find them idle. The planner needs no pause, because a leader may decline any order.

## Filling a cell

| Option | Assessment |
|---|---|
| Shards write their rows to a cell that owns the leaves but answers no scans | Needs a new cell state, and the watermarks would fence these rows. |
| **An ordinary handoff, with the coordinator as the donor** | No new cell state. Only the lost rows pass through the coordinator. |

A shard's rows reflect its open intents. If such an intent moves a point from a lost leaf to a live one, and has not been
applied there, the point would be in neither cell. The coordinator inserts it before the activation.

## Filling an ID shard

The group id is a function of the shard index, so a new Raft group takes the id, with a placement version above the old
ones. The fact keeps it closed until it is full. An interrupted move leaves two versions in the cells; the shard reports
the conflict without changing anything, so that a repeated entry gives the same reply, and the coordinator removes the older row.

The client sessions are lost, so the shard refuses writes for two minutes. Stamping requests with the recovery version would
open it at once to Java clients, but an HTTP request gets its stamp only on arrival, however long it was delayed.

## When both copies are lost

Cells go first, from the live shards and from the halted replicas of the lost ones. The shards are then rebuilt
as usual. This order needs no second algorithm, and no halted replica is deleted before its rows are in a live group.

The first version merged the survivors of the lost shards and cells, as far as each had applied its log. The simulator showed
an undone write in an idle cluster: a restarted replica has forgotten its last commit, and a halted one applies nothing. The second
read a cell's survivor only for shards without one, and [lost writes](stale-shard-overrides-current-cell.md). Survivors are now merged
per id, and their watermarks tell a delete from a row that has not arrived.

## Waiting groups

At first each needed `--trust-disks`. In 60 simulated losses of a cell, 44 groups had to be released, among them new cells that
waited for an erased voter. A waiting group is now rebuilt, which needs no trust, unless a cell and a shard are both unavailable.

## Results

Seven nodes on one 8-core machine at a46141a: 300,000 points of dimension 64, `--max-cell-size 40000`, and `chaos record --rate
300`, which starts with a bulk of inserts, so some cells were still above that size. Two voters of the largest cell were killed and erased, and
`recover --yes` ran 5 s later. After the repair, both old data directories were started together. `chaos check` found no violation,
and no request failed after the command.

| Cells lost | Rows copied | The command | From the fault |
|---|---|---|---|
| 2 | 113,132 | 11.4 s | 16.5 s |
| 2 | 133,098 | 20.2 s | 25.3 s |
| 5 | 116,424 | 15.8 s | 20.9 s |

The survey takes 3 s, and 5 s more if a node is absent. Waiting for handoffs and copying took 4 to 11 s. One run with 30,000
points paused the two voters instead, and resumed them afterwards: 10.4 s, and no violation. Larger clusters were not measured;
a cell's rebuild reads every ID shard once.

At 3c1864b, 2,500 seeds of `LOST_CELL`, `LOST_SHARD`, `LOST_NODES` and `HALTED_GROUP` pass (`simulation/run 30000 N SCENARIO`).
They rebuild 3,260 cells, 1,527 ID shards and 693 directories, and repeat 1,426 runs that failed, were interrupted or lacked a
flag. Where data is at risk under writes, only the state after the recovery is checked.

Besides the undone write, the simulator found two faults that kept a rebuilt group from serving or converging: an early Raft
message created an empty voter, which a first election cannot use; and a node that joined during an interrupted run kept a halted
replica.

| Inserted bug | First failing seed |
|---|---|
| `shard-serves-during-rebuild` | `HALTED_GROUP` 0 |
| `rebuilt-shard-ignores-watermarks` | `LOST_NODES` 0 |
| `lost-shard-still-writes` | `HALTED_GROUP` 2 |
| `evicted-node-serves-before-its-check` | `LOST_CELL` 6 |
| `handoffs-begin-during-recovery`, `rebuilt-shard-keeps-both-versions` | `HALTED_GROUP` 14 |
| `open-move-not-inserted` | `HALTED_GROUP` 31 |

Three of these survived 300 seeds of the first scripts, whose steps took milliseconds and whose resumed nodes found their eviction
queued. No seed detects the removal of the retired-donor check or of a rebuilt cell's watermarks: both need a deposed leader that
still runs, which eviction nearly always prevents. `RecoveryFenceTest` covers the first, and `RepairSourceTest` the second.
