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
