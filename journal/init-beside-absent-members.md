# `init` creates a second cluster while the members are down

**Found** by an audit of 0.3.0; see [three empty seeds](empty-seeds-found-second-cluster.md). All seeds have new disks, all other members are down, and an operator runs `init`.
The seeds then answer as an empty cluster.

**No default can refuse that.** The seeds and the command have the same disks, options and messages as at the first creation of a cluster, which must succeed. Only the stopped members differ,
and the seeds do not know their addresses. A single running member is enough for a refusal (`FoundingTest.initFoundsNoClusterBesideRunningMembers`).

| Considered, not built | Verdict |
|---|---|
| Refuse if `/dev/shm` has commit positions for the seed's address | They are gone after the reboot that a disk replacement usually needs. They are present whenever a user deletes a cluster and creates another on the same ports, which is the same state again. |
| A further flag | `init` has no other purpose, so every use would carry the flag |
| Listen for members for longer | They can be down for any time |

The old members keep their data and reject the new cluster's messages. A client with `--cluster-id` rejects it too.

**Test.** `FoundingTest.initFoundsNoClusterWhileTheMembersAreDown` is expected to fail.

**Checked** by a reviewer (a model), by reading. The argument holds.
