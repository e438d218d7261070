# The backups of a replaced cluster outlived an erasure

**Found** by a tester (a model). After a restore into a new cluster, `create --full` and `prune --keep 1` printed "Deleted 0 backups", and the old backup still had the deleted point. `verify` then refused the target.

**Cause.** `--keep` counts by cluster id, and a restored cluster has a new one.

**Options.** Expiring the backups of a restore's source would destroy those of a live cluster that was only copied, as for staging. Failing would break every nightly prune of a shared target.

**Fix.** `prune` lists the remaining backups by cluster if there are several, and says how to delete them; its JSON has `kept_ids`. `verify` checks the newest backup of each cluster.

**Limit.** The exit code is 0, because the command cannot tell a replaced cluster from another user of the target.

**Test.** `BackupIT.restoreIntoAClusterOfAnotherSizeResumesAndChangesNoPoint`.
