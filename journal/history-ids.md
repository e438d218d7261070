# History ids

**Problem.** Three known ways to lose writes had one cause: nodes that had stopped sharing a past went on exchanging messages.

1. `recover --trust-disks` released restored disks and evicted nobody. A node of the lost history returned and halted the groups, and
   [a second run dropped points of both](diverged-rebuild-drops-points.md).
2. The original of a trusted copy formed a majority with the absent node. In the simulator, a get on 0.6.0's rules then missed an acknowledged point.
3. With the node option `--trust-disks`, one restored disk lost writes.

Models found all three. Earlier fixes made the mixing detectable ([skipped terms](trusted-disks-repeat-term.md), a comparison of the logs, a
[marker for importers](import-misses-trusted-disks.md)), and each left a case open.

## Options

They were compared by reasoning, and only the last was built.

| Option | Assessment |
|---|---|
| A release evicts by node id, as a rebuild did | Fixes 1. The original has the id of its copy, which is a member. |
| A new cluster id after each repair | Separates the sides, but every client must reconnect, and an evicted node cannot tell that it should rejoin. |
| An eviction counter | Two repairs from the same copies reach the same number. |
| Rebuild the waiting cells too, from their survivors | Needs no trust in Raft, but copies all points through the coordinator before any search works. |
| **A random id with its ancestors, on each disk and in each envelope** | The ancestors tell an evicted node from the other half of a split. |

The id takes the place of the envelope's send time. It is negative, so 0.6.0's times read as history 0, and its clients ignore the id as an invalid time.
The ancestors travel with the map, so no new message was needed to ask for them.

Only cells are released, because an ID shard on restored disks would assign its lost versions again. The node option is removed, as are the marker and the random
and skipped terms. The comparison of logs stays, for old disks that serve without any repair.

## What failed, and wrong guesses

- **The coordinator switched last,** after all others had answered, so that its own crash would hide no switch. `RepairCrashTest` found the mirror case: the
  only participant switched and crashed, and the coordinator stayed in the old history and merged the map of a returning node. It now switches after one attempt on each node.
- **Only the surveyed nodes were prepared.** In 3 of 430 seeds, a repeated run evicted a node that the interrupted run had just made rejoin. Nodes that join during the run are now
  prepared too. In 4 of 600 seeds after that, a node without any replica was still evicted: it had joined while no directory recorded it, or probably through a fellow evictee,
  because the simulator wrote no rejoin markers. It now writes them, and accepts the eviction of a node without replicas.
- **A restored cell can contradict the routing tree** of a node that kept its disk. The rebuild of the shards would wait for that to end, fail, and leave them halted for good.
  Two equal contradictions in a row now prove the rollback, and the cell is halted for the next run.
- **A cell is not released beside a replica with a higher term or commit.** Without skipped terms, that replica could take new entries for its own.
- **The comparison of logs seemed easy to reach without trust.** With repeated terms, Raft halted both groups in only 2 of 8 seeds. In 3 only some groups halted, and in 3 a replica failed on a
  foreign entry. The test now halts the groups itself. That is the known limit of two old disks.

## Crashes

`RepairCrashTest` crashes each present node at each message that the coordinator sends or gets as a reply, and repeats the command. It then starts the absent nodes, and
compares searches and gets with the acknowledged points. Each outage runs with a kill, a short power loss, and a long one during which the absent nodes return.

| Outage | Steps | Present nodes |
|---|---|---|
| Two of three nodes reboot | about 200 | 2 |
| Two of three are restored, and the lost history has split cells | about 190 | 2 |
| A cell loses two voters | about 100 | 3 |
| Two of four nodes are lost | about 160 | 2 |

That is about 4,200 runs from one seed, and all pass. Two crashes in one run are not enumerated, and the protocol is not model-checked.

## Cost

One run on three real nodes with 20,000 points, on a busy machine, in the middle of an upgrade from 0.6.0:

| | |
|---|---|
| A refused run, which only surveys | 11 s |
| `recover --trust-disks`, with the wait for the absent node's lease | 42 s |
| From its end to the first write | 121 s |

In 0.6.0 a release needed neither wait. An envelope has the same size as before, and its check is one comparison; the effect on queries was not measured.
In the simulator, none of 5,000 searches fails during a switch. Each Java client fetches the whole map once more.

After a trusted repair, every returning node keeps its store as `store.diverged-N`, also if no disk was restored. Nothing can tell the two cases apart, and it may hold the only copy of the lost writes.
