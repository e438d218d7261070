# A memory snapshot restores the sync position together with the disk

**Found** by the author of the [intact-disk rule](live-majority-waits.md). A machine that resumes a snapshot in which its node was stopped has
the same boot id, tmpfs and disk as then. The node counted as intact, and with a lagging voter lost writes for which 0.5.0 waited. So did
the original of a copy that `recover --trust-disks` had released. Nothing here was run on a resumed virtual machine.

**Cause.** Only a run without an intact index left a fence in the log, and a trusted run none.

**Partial fix.**

1. An intact or trusted run reports its first commit index above the previous run's, and the leader appends a fence with that value. The
   other voters' logs then void the snapshot's index. The value is not the entry's own index, or a crash before the entry arrives would count as a reboot.
2. The file in tmpfs stores the wall clock minus the boot clock, which a correction after a resume changes. A difference of over 1 s voids the intact indexes.

**Tests.** `LiveMajorityTest.resumedMemorySnapshotLosesNoWrite`, `IntactDiskTest.originalWaitsAfterItsCopyWasTrusted` and
`voterStaysIntactThroughoutItsRecovery`, and `CommitPositionFileTest.stepOfTheWallClockVoidsTheIntactIndex`.

**Cost.** One more entry in each group after a voter's restart.

**What remains.** The lagging voter C has missed the whole later run of B. Take two runs in which C is cut off from A, and B is stopped.

1. B stays stopped, and then starts beside C. The two must serve.
2. B starts, commits a write with A, and is reset to the snapshot. The hypervisor advances both of its clocks, and B starts beside C.

B and C have the same state, clocks and messages in both, so neither a peer's clock nor its memory separates them. A peer's clock would show a snapshot
whose clocks lag, but wall clocks may differ anyway; that was not built. Only the rule of 0.5.0, which waits in run 1, is safe in run 2.
The remedy is a reboot before the node starts. The same holds for the original of a trusted copy.

That is `LiveMajorityTest.memorySnapshotLosesNoWriteOfARunThatTheLaggingVoterMissed`, an expected failure.

Checked by a model that did not write it: the argument holds. B cannot tell C of the later run, because A and B must commit while C is absent.
In a larger cluster other nodes may remember that run, but they can be on A's side of the cut, and run 1 must not wait for them. A cell now [asks those that it reaches](cell-forgets-witnessed-commit.md). The only other conversion to an
error is the rule of 0.5.0, which stops a live majority after each restart beside an absent voter.

## A snapshot or clone of a running node

Such a node does not restart, so it voted as if it had lost nothing. A model reviewer asked whether peers could notice.

**Partial fix.** A node numbers the Raft batches of its run, and each batch returns the highest number received from the recipient's run
(`InstanceCheck`). A process that has not sent that many stops before it reads the batch, and its next start counts as a reboot. Of two
live clones, the one with the lower count stops. A copy at another address was already stopped by `NodeAnnouncer`, which checks every second.

**Test.** `ResumedNodeTest`, which gives a new simulated process the snapshot's disk, run id and count. It asserts that the process stops.

**Read probes** first bypassed the check, as a model reviewer found. A resumed leader has an old commit index in the current term, so a round with any follower confirmed
a stale scan, for as long as no Raft batch arrived. A probe and its reply now return the highest number too, and a process that fails the check takes part in no further round.

**Failed attempt.** A count per peer stopped healthy nodes, because a replacement at a peer's address also gets that peer's batches.

**Cost.** Four numbers per batch, and a table entry for each run of a peer.

**What remains.** The voter that completes the resumed node's majority may have no higher number: it has restarted, runs 0.5.0, has received
nothing from that node since the snapshot, or the resumed node has meanwhile sent as many batches. If it has received nothing, both nodes have the
state and messages of a run in which the node was only paused and the third voter has failed, where they must serve. The same holds on both sides of
a partition between two clones (`LiveMajorityTest.secondInstanceOfARunningNodeLosesNoWrite`, an expected failure). Only a witness outside the
snapshot, such as a hypervisor's generation id, could tell; that was not tried.

Checked by a model that did not write it: the argument holds for a voter that has received nothing. Counting every pause as a reboot would turn a resumed snapshot
into a wait. But one pause and one failure would then stop a live majority, and a live clone, which has no pause, would still lose writes.

The argument does not cover a voter that has restarted, or a node that has caught up with its former count. Stored counts, and a random value in each batch
that the sender remembers, could detect those. That was not built. It helps only if the voter that missed the write happened to get another batch after the snapshot,
and a false match stops a healthy node.

**Checked** by a reviewer (a model), by reading. For a stopped node's snapshot the two runs are equal, but that the first must serve is a choice: the rule of 0.5.0 turns the loss into a wait, at a cost in availability.
A hypervisor's generation id, stored beside the boot id in `/dev/shm`, would fix it without that cost where one exists. For a clone the argument holds only for a peer that has received nothing since the snapshot.
