# A live majority waited after a restart

**Found by** a model tester of 0.5.0, as `live_majority_waits`, `restart_all_one_down` and `disk_loss_and_restart`. Two of three nodes
ran with intact disks, one of them had restarted, and they served nothing until the third returned or `coppice recover` ran.

**Cause.** The [restart rule](restart-rule.md) took every restarted disk for a possibly old one.

## Fix

1. After each WAL sync, and before any reply, the node stores the file's salt and the sequence in tmpfs, with the machine's boot id
   (`CommitPositionFile`). Beside each [commit position](two-old-disks-lose-writes.md) it stores an *intact index*: the commit index at
   which the replica was last recovered.
2. A start on the same boot, with a WAL that contains that position, keeps the intact indexes. Any other start voids them all.
3. The entry that ends the recovery of a run without a valid intact index is a *fence* of that member (`RunFence`). Snapshots keep each
   member's last one. A leader also fences each voter that has none, from feature level 3 on.
4. A recovering voter is *intact* if its index is at or after its last fence in the candidate's or leader's log. A majority of recovered
   and intact voters is a quorum. An intact voter still reads only after its recovery.

Steps 3 and 4 cover a copy that runs on another machine and acknowledges writes, after which the original starts beside its matching
file. The copy could recover only with a quorum of the others, so every later majority has its fence.

| Rejected | Why |
|---|---|
| Run ids in the log, as first designed | A voided run needs a new id, and each founder an entry. An index orders runs without either. |
| One fence for all members | A new learner's recovery would void a voter that is down at that moment: `disk_loss_and_restart` |
| An intact voter counts toward the half of four | `IntactDiskTest.intactVoterDoesNotCountAsHalfOfFour` loses a write |
| An intact disk is a trusted one | It skips the fence, and the [check of demoted voters](evicted-nodes-acknowledge-lost-writes.md) |

## Model

[intact-disk.pml](intact-disk.pml) has terms, late messages, restarts, reboots, old and empty disks, and one copy on a second machine. It has
no leases, reads, compaction or unsynced writes; the simulators do. The searches use hash compaction. The earlier
[sync-position.pml](sync-position.pml) has no terms, and is kept for the commit positions.

| Nodes, voters | Terms, entries | Restarts | Other | Million states | Result |
|---|---|---|---|---|---|
| 3, 3 | 2, 2 | 2 | Without fences | | Lost write |
| 3, 3 | 2, 2 | 2 | | 7 | No violation |
| 3, 3 | 2, 3 | 2 | | 65 | No violation |
| 3, 3 | 3, 2 | 2 | | 122 | No violation |
| 3, 3 | 2, 2 | 2 | Membership changes | 24 | No violation |
| 3, 2 | 2, 2 | 3 | Membership changes | 82 | No violation |
| 3, 3 | 2, 3 | 2 | Membership changes | 130 | None until the timeout |
| 3, 3 | 2, 2 | 2 | Requested fences | 12 | No violation |
| 3, 3 | 2, 3 | 2 | Requested fences | 230 | None until the timeout |
| 3, 3 | 2, 2 | Any | | 106 | None until the timeout |
| 4, 4 | 2, 2 | 2 | Two losses | 142 | None until the timeout |

**Tests.** `LiveMajorityTest`, `IntactDiskTest`, `CommitPositionFileTest`, `RaftSimulationTest` with intact indexes, and the scenarios
`INTACT_RESTARTS`, `ROLLBACK_WITHOUT_REBOOT` and `CHANGING_MACHINES` with a mutation for each of steps 1, 2 and 4. Tests that assert a wait now erase the positions.

**Cost.** One `pwrite` to tmpfs per WAL sync (not measured), 5 bytes per log entry, and 12 per Raft response.

## What remains

**After a reboot, no rule can serve.** The two nodes have the same state as if one had been restored to before a write that only the absent
node also has (`LiveMajorityTest.servesAfterOneFailsAndAnotherReboots`). [A demoted voter](returned-voter-cannot-restore-majority.md) cannot stand in either.

**After a stop of all nodes for over 20 s, a majority waits,** because the absent node [may have evicted it](evicted-nodes-acknowledge-lost-writes.md).

**Two empty disks, or an old and an empty one,** are no intact majority. The third voter sees the same whether or not it missed a write of
the other two, so the group waits for `recover` (`RestartRuleTest.oldAndEmptyDiskTogetherStopTheirGroups`).

**While a node runs 0.4.0, one lost disk can still block a new cell.** That release cannot answer the
[inquiry](restart-rule.md#new-groups), and starts splits without it. Pausing the splits of upgraded nodes would leave those, and stop all
splits for as long as one old node is down. It was not tried (`NewGroupTest.newCellToleratesALostDiskWhileANodeRunsAnOldRelease`).

**Two cases can escape the fence:** a memory snapshot, and the original of a copy that `recover --trust-disks` has released. Each needs a
second voter that [has missed the later run](memory-snapshot-restores-sync-position.md).
