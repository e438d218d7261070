# A restore fell back to an older backup

**Found** by a tester (a model). When the newest backup had lost its start or its manifest, `verify` called the one before intact and `restore` stored that, both with exit code 0.

**Cause.** A backup without a manifest looked unfinished, and one without a start looked pruned.

**Fix.** A completion marker is written last and deleted first, so with it, a missing object is damage: `restore`, `verify` and `prune` fail and name it. A marker of deletion would have covered only the start, and makes a prune write to a target that may be full. Refusing whenever a newer backup is unfinished would let every interrupted backup block an automatic restore. Backups of 0.7.0 have no marker, so the commands also name each newer id.

**Cost.** Two more requests per backup, and two per pruned one. If a backup is pruned just as it completes and its command then dies, the marker remains, and the backup counts as damaged until `prune --backup` deletes it.

**Test.** `BackupTest.lossOfTheStartOrManifestIsDamage`.
