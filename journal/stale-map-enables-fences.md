# A stale map enabled feature level 3 beside a node of 0.5.0

**Found by** a model tester, before the level's release. A and B were upgraded, C stopped, and B went back to 0.5.0. C then started
upgraded and cut off, and later appended fences. A could no longer go back, and B as leader omitted a copy's fence, which lost writes.

**Cause.** Each node took the minimum of its own map's records. C's had B's old record and its own new one: a state that never existed.

**Fix.** Only the directory raises the level, when its own records all have it; a founder does so for a new cluster. The level travels in
`MapDelta`, never falls, and each node stores it, so it holds while the directory is down.
Fences, write tokens and the other uses of level 3 outside a rebuild read `ClusterMap.getFeatureLevel`.
If a lower record arrives later, the directory supersedes it, and 0.5.0 exits at its next check of the level.

A rebuild still uses the records (`Rebuild`, `RetainedReplicas`). It may evict the last old node while no directory exists.

The field is 0 until level 3 is committed, so 0.5.0 opens a stored map until then. Its nodes and clients skip the field in messages.

**Rejected.** Waiting for a node's first report: a restart without the directory would turn write tokens off.

**Tests.** `CommittedFeatureLevelTest`, `MapCheckpointTest.committedFeatureLevelSurvivesARestart`, `LateDowngradeTest`.
With processes of both releases, the lost writes and the failed downgrade occur before the fix and not after it.

**Cost.** 8 bytes per map delta. An upgrade takes effect only once the directory is available.

## A downgrade that the directory has not heard of

**Cause.** B went back, and the last node was upgraded before the directory heard from B. The level was committed and used while B still ran
0.5.0. As a leader, B could omit a fence.

**Fix.** There are two phases. Each node syncs the *committed* level to its disk, which 0.5.0 then cannot open, and reports that. The directory
*enables* the level once every node that is not removed has done so, and `getFeatureLevel` returns only that one.

**Tests.** `LateDowngradeTest.levelWaitsForANodeThatIsDown` and `levelIsEnabledOnceEveryRemainingNodeHasStoredIt`.

**Cost.** An upgrade takes effect one round of reports later, and a stopped node delays it until it is started or drained. An added component
in `MapDelta`, `NodeReport` and `DirectoryUpdate`.

**Limit.** 0.5.0 still opens a copy of a disk from before the upgrade, and runs until it learns the current records.
