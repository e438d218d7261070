# Two restored disks of three lost acknowledged writes unnoticed

**Found by** a model tester of 0.5.0. With one node down, the other two acknowledged writes and were restored to earlier copies. The
cluster then served without those writes and reported itself healthy.

**Cause.** All voters together are a quorum although all have restarted. Their disks equal those after a crash at the time of the copies.

**Fix.** Before it acknowledges a write, each replica stores the term and index of its last committed entry in `/dev/shm`
(`CommitPositionFile`), which no copy of the disk includes. After a restart it neither votes for nor becomes a leader whose log ends
before that position, and it starts in at least that term. A leader that lacks a committed entry is never right, so the rule blocks no
election within the fault bound. If a voter still has the entries, it is elected. Otherwise the group waits and names the old
replicas, until `coppice recover` rebuilds it or trusts the disks. The rule also holds with `--trust-disks`.

| Option | Finding |
|---|---|
| Record the WAL position, and start an old node as empty | One old disk and a restart of the others would wait, where they now serve |
| Record the end of each log | An uncommitted entry that only the restored disk had would block every election |

**Another path.** A model that reviewed the fix noted that a disk restored under another path lost the positions. They are now also
stored in a file named after the node's address. The sync position stays with the path, so that a copy counts as one that ran elsewhere.
The node id alone would be the wrong key: a copy that is started on other ports for an inspection would stop its original.

**What remains.** A reboot, a new container, or a change of both the path and the address loses the position. If that happens to the leader
of the lost writes, the nodes can have the same state as after a power loss at the time of the copies, when they must serve. A cell first asks the [witnesses](cell-forgets-witnessed-commit.md) outside its group.

**Tests.** `RestartRuleTest.twoOldDisksStopTheirGroupsUntilTheyAreTrusted`, `RecoveryTest.twoOldDisksWithCommitPositionsElectNoLeader`,
`CommitPositionFileTest`, and the [model](live-majority-waits.md). A simulated power loss erases the positions.

**Cost.** Two `pwrite` calls to tmpfs whenever a commit index advances (not measured), and 128 bytes for each replica that the node has held since
the boot. The files stay until a reboot. A deliberate restore of a majority, such as a single node, needs `coppice recover --trust-disks`
or the removal of both files. No stored format or message changes.

Checked by a model that did not write it: the argument holds after a reboot or in a new container.
