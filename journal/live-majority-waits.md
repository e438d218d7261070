# A live majority waits after a restart (open)

**Found by** a model tester of 0.5.0, as `live_majority_waits`, `restart_all_one_down` and `disk_loss_and_restart`. Two of three nodes
run with intact disks, one of them has restarted, and they serve nothing until the third returns or `coppice recover` runs.

**Cause.** The [restart rule](restart-rule.md) takes every restarted disk for a possibly old one. After a reboot that cannot be avoided:
the two nodes have the same state as if one had been restored to before a write that only the absent node also has.

## Design for a restart without a reboot

It is not implemented. The [commit positions](two-old-disks-lose-writes.md) are no proof of an intact disk, since a follower
acknowledges entries and votes before it knows of their commit.

1. After each WAL sync, and before any reply, store the file's salt and the sequence in tmpfs. Also store a run id, and the groups in
   which this run has recovered. Use it only at feature level 3: 0.5.0 would advance the WAL without it.
2. A node whose WAL contains that position *claims* to continue that run. Any other takes a new run id, and rewrites the file before its
   first WAL write.
3. The entry that ends a replica's recovery names its run id. Snapshots keep each member's last one.
4. A claim counts as recovered only if the leader's or candidate's log names that run.

Steps 3 and 4 are needed. Otherwise a copy of the directory can run on another machine and acknowledge writes, after which the
original starts beside its matching file and forms a quorum with a lagging voter.

## Model

[sync-position.pml](sync-position.pml) has three voters, four commits, and any number of restores and reboots. It treats an election and
its commit as one step, and has no terms, membership changes or leases. The rule needs a check with those before it is implemented.

| Rule | Faults | States | Result |
|---|---|---|---|
| 0.5.0 | One old disk at a time | 67,374 | No violation |
| 0.5.0 | Any old disks, no reboot | | Lost write |
| Commit positions | Any old disks, no reboot | 341,326 | No violation |
| Commit positions | Any old disks, reboots | | Lost write |
| Steps 1 and 2 | One old disk at a time | 426,610 | No violation |
| Steps 1 and 2 | The same, and a copy on another machine | | Lost write |
| Steps 1 to 4 | The same | 3,531,249 | No violation |
