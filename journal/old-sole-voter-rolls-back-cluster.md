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

## A copy that reaches no member after a reboot

Until 0.7.0 this was called unfixable: the copy sees what a single node sees after a reboot, and that must serve unattended. A model reviewer noticed that the
argument assumes the same command line in both runs.

**Fix.** A node with one seed that has founded its cluster alone is *standalone* (`StandaloneRule`). It serves after a reboot, and refuses joins. To grow, it needs
a second seed, and no copy of the disk can take that away. Any other sole voter without an intact disk waits until every seed and one other node have answered, or for `recover`.

| Option | Verdict |
|---|---|
| Every sole voter waits after a reboot | A single node needs an operator after each reboot |
| Every node with one seed refuses joins | No cluster with one seed could be created, or get its evicted nodes back |
| The same, unless other nodes wait at the founding, or its map already has some | Chosen. The file that records it precedes the first map, so every copy has it. |
| Only nodes that wait at the founding count | Failed once on loaded cores: three nodes started together after `init --data-dir`, and their cluster never formed. The founder's run now admits nodes for 30 s. |
| A majority of the seeds suffices | Those can be empty or lag behind, while the growth went to the others |

**Model.** [sole-voter.pml](sole-voter.pml), with `models/check`. The rule passes, and fails without the refusal, the file or the wait.

**Tests.** `KnownIssuesTest.isolatedOldSoleVoterAnswersNothing`, and three in `SoleVoterTest`. The tests that grow a single node now restart it first.

**Cost.** Growing a single node takes one restart; `cluster start` does it. A cluster with one seed needs a second node within 30 s of `init`. The last node
after `recover` needs the command again after each reboot, until it has grown or is made standalone.

**What remains.** The command line is the evidence. A copy that starts with its old `--seeds`, as in a snapshot of the whole machine, is the standalone node of that time in every
respect, and no rule can separate them (`SoleVoterTest.copyWithItsOldSeedsAnswersNothingInIsolation`, an expected failure). The same holds for a cluster that grew from one seed before 0.8.0, until that node gets a second one, and for a snapshot of a running founder from those 30 s, which the model leaves out.
An empty node at a seed's address counts as an answer, so replaced disks on all other seeds release the copy too. That is beyond the fault bound.

**Checked** by a reviewer (a model), by reading. The argument holds for a standalone node with its old command line, and for a copy from before 0.8.0. It does not hold for the first 30 s:
there a copy of the disk with the current `--seeds` suffices (`SoleVoterTest.copyFromTheFoundingPeriodAnswersNothingInIsolation`, an expected failure). The fix is to create `multi-node` at the founding,
and to delete it at the end of the period or at an orderly stop if no node has joined. A single node that loses power in its first 30 s would then need `recover`. It is not built.
