# A rebuild of two histories dropped points that present replicas held

**Found** by a model that tested `recover` on real nodes.

**Symptom.** Two restored disks were trusted, clients wrote, and the third node returned and halted the groups. A second
`recover --accept-data-loss` succeeded, and points of both histories were gone, also ids that nobody had deleted.

**Causes.**

1. Both histories assign the same versions. The merge takes a watermark that covers a missing row as proof of its removal.
2. A cell that only the lost history has created never halts. It keeps its leaves and gets no row of the other history.

**Change.** If a cell is lost too, the survey compares the replicas of each halted ID shard (`HistoryConflicts`). If they have given one
version to different writes, the run changes nothing and names the nodes to stop. Histories of which only one has written are merged as before.

**Remedy**, one run each on three real nodes:

| Lost history | Stopped | Result |
|---|---|---|
| No splits | The returned node | All 3,100 points of the later history |
| Splits | The two restored nodes | All 6,000 points of the earlier history |
| Splits | The returned node | 22 of 100 overwritten ids and 44 of 100 new ones are missing |

**Open.** The last row, which is cause 2. From the code, the comparison also misses a conflict if the history with more writes has no row left
of the versions that both have used, if a damaged row stops it, or if the node returns after a rebuild has begun.

**Rejected**, without an implementation. Ignoring watermarks revives deleted points. Raising the versions when disks are trusted, or filling all
cells from the latest ID shard, drops the returned node's points where they are kept today.

**Tests.** `DivergedRebuildTest`; `newWritesSurviveASplitOfTheLostHistory` is expected to fail.

**Cost.** Each such survey reads the shard's rows once per replica whose log ends in another term than the latest.

**A second model tester** found that the error could name every node as the one to stop: it took the highest term for the later history, but random
terms do not order histories. It now tells the sides apart by which nodes were absent during the restore. With the setting `--trust-disks`,
the returned node can also win an election after all have restarted, and then silently replaces the later writes. That is open, predates this
change, and has no test of its own; no fix was tried.

## After history ids

Trusted disks now start a [new history](history-ids.md), which keeps the returned node out. Two histories still share an id if the restored voters serve without an eviction: all of them take part,
or `recover` only resumes them. The returned node then gives the others the cell that the lost history has split off. They start empty replicas of it, which it fills. That cell keeps its
leaves in the next repair, and the kept history's points in those leaves are lost. `DivergedRebuildTest.newWritesSurviveASplitOfALostHistoryWithoutAnEviction` is expected to fail.
Depending on the terms, the returned node can instead win an election, and replace a group's kept history without a halt. One timing of that test lost all 100 new points so; it now halts the groups first, and `returnedNodeReplacesNoNewWriteWithoutAnError` is the expected failure of this case.

| Attempt | Result |
|---|---|
| A resumption evicts the absent nodes | Built, in one line, and reverted. It failed 8 of the 48 cases of `DivergedRebuildTest` and `LiveMajorityTest`. Four of those are the same runs with current disks, whose absent node must return with its data, or must evict the others. It also leaves the voters that serve without an operator. |
| Two voters that have never seen a cell do not complete its quorum | By reading: the same state follows from one old disk and one voter that restarted before the cell reached it, which must serve |
| A repair discards a live cell whose leaves a current halted cell owns | By reading: it covers a split, but not a merge, whose retired cell is deleted, nor two histories that have used the same label. Not built. |

A complete fix needs the restored voters to start a new history, so to know that they are restored. That is the limit of [two old disks](two-old-disks-lose-writes.md).
[Witnesses](cell-forgets-witnessed-commit.md) make it rarer.

**Checked** by a reviewer (a model), by reading. The argument does not hold. Only preventing two histories needs the voters to know that they are restored. The loss happens when the histories meet,
and then both sides have evidence. Two changes would fix it, and neither is built:

- Store a random id with the term of each leadership, and compare it in log matching, snapshots and votes. A voter then halts instead of following a log that lacks its committed entry. Today any higher term counts as later.
- Let a repair refuse if a live cell and a current halted cell claim one leaf, as `HistoryConflicts` does for ID shards. This is the third attempt above; that it covers only splits is no reason to omit it.
