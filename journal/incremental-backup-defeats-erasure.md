# A concurrent backup kept an erased point

**Found** by a tester (a model). An incremental backup that started during `create --full` built on the old objects. It had the higher id, so `prune --keep 1` kept it, and with it the deleted point.

**Cause.** The base was the newest complete backup, whatever was running.

**Options.** A prune could keep only full backups, which changes what `--keep` means. A flag in the start would be unreadable for 0.7.0. Making every backup beside a full one a full one too never ends if backups overlap.

**Fix.** An unfinished full backup counts as a base, of which nothing is used. After it has written its start, each command lists again, and takes a new id if a full backup lies between some backup and its base. A backup that fails also deletes its uploads, since a prune may have run before them.

**Cost.** The backup after a killed full one uploads everything. A command reads the starts of the backups after its base. A command of 0.7.0 still takes the old base.

**Tests.** `BackupErasureTest` runs each kind of backup at every operation of the other. Four of its tests fail without the fix.
