# Deletes were refused after upserts had filled the disks of a majority

Found by a model tester. After upserts had filled three disks, every delete got 503, although the reserves were not used up. No data was lost.

**Cause.** The backpressure came too late. Only a full *leader* refused upserts. A follower that could not flush dropped entries that were
already in the leader's log, which blocked all later ones, and reported its disk as stalled for every kind of write. Nothing kept a part of the reserve for elections.

**Fix.** A full node announces a `WriteRestriction` as soon as it rises. Leaders apply that of their majority before they append.

| State of a full node | Refused |
|---|---|
| A write buffer is full, or 24 MiB remain | New upserts, by the ID shard. Admitted ones complete. |
| The write memory is full, or 16 MiB remain | Their insertions too. Removals go in batches of their own. |
| 4 MiB remain | All writes. The rest is for elections and membership changes. |

An active voter stores the insertions that were proposed anyway while 8 MiB remain, or 2 MiB if its group needs it. A demoted voter stores none.
A stalled flush now also releases the reserve; only a failed log write did, which a full buffer prevents.

**Tests.** `FullDiskTest`, above all `deleteSucceedsWhileAMajorityCannotFlush`, `upsertsLeaveTheReserveToDeletesAndElections` and
`deletesLeaveSpaceForElections`; `LogBackpressureTest`.

**Cost.** `DiskStallNotice` and `CellWriteReply` have one more component. Buffers can exceed the write memory by a quarter. Deletes stop 4 MiB
earlier, or at the last [spare file](reserve-is-unusable.md). A node fails `/readyz` from 24 MiB down.

**Open,** each with a test that is expected to fail, because the entries have no space:

- Proposed insertions exceed what the voters can store, as when the free space falls faster than the notices travel. They block the group's log:
  `addedNodesRelieveAMajorityThatCannotStoreProposedInsertions`.
- A full voter that was demoted lacks later upserts, so it cannot replace a lost one: `readsSurviveTheLossOfTheLeaderAlthoughAFullVoterLacksUpserts`.
