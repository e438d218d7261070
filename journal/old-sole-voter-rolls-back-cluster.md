# An old copy of a sole voter rolled the cluster back

**Found** by a model tester of 0.5.0, with three triggers: a copy from before the cluster grew, from just after `recover`
([also](old-sole-voter-after-recover-or-drains.md)), or from after simultaneous drains.

**Symptom.** One of three nodes restarted on such a copy and elected itself in every group. All nodes then returned its old points,
and it acknowledged writes that the others never got.

**Cause.** The restart rule accepts all voters of the configuration *on the disk* as a quorum, and that was one node. The eviction
check asked only the peers in the old map, and nothing compared their placements with the replicas.

**Fix.** A sole voter commits every change of its group, so a newer placement anywhere proves a rollback (`SoleVoterCheck`).

- After a restart it asks its seeds and every address in its map, evicted ones included, and listens for 2.5 s before it leads. A member
  that calls extends that time until its map has been seen. Members also announce themselves to nodes that are down.
- It keeps asking for as long as it is a sole voter, and exchanges no Raft message with an unchecked node. A message from a second
  history would halt the true one.
- With the proof it stops, [keeps its data](recover-during-partition.md) and rejoins as a new node.
- Its ping replies carry its version of the directory. A node or Java client with a newer one treats it as unreachable. A caller pings
  before it uses a peer that has been down, but a new client's first read may come without a ping.

**Rejected.** Letting the old replicas follow the true leader. The disk does not tell whether an earlier run has served in isolation, and
if it has, the group halts.

**Test.** `SoleVoterTest`.

**Cost.** A single node serves 2.5 to 3 s later after a restart. A ping reply has 12 more bytes.

Without a reboot, the [commit positions](two-old-disks-lose-writes.md) stop the copy (`KnownIssuesTest.isolatedOldSoleVoterAnswersNothingWithoutAReboot`).

**No fix exists** after a reboot for a copy that reaches no member and that none reaches: it sees exactly what a single node sees after a restart, and
that must serve unattended.

Checked by a model that did not write it: the argument holds after a reboot, also for a copy that knows former peers, because those of a real sole survivor are silent too.
