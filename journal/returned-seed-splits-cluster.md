# A returned seed never rejoined, and `recover` split the cluster

**Found** by a model tester; 0.5.0 has it too. A second trigger is an old copy of a disk whose peers have since been drained.

**Symptom.** A seed was down while three nodes joined and the two other seeds died. It came back and stayed at 503. Gateways and `status` that
took its map called the cluster unavailable, and `recover --accept-data-loss` on it left two clusters with one id on a connected network.

**Cause.** A node ignored announcements of nodes that its map lacked, and asked only the nodes of that map. All of those were dead.

**Fix.** A node that reaches no directory asks an unknown announcer for its map (`AnnouncerCheck`). It merges it unless that map has an older
directory, or lacks one of its own recoveries or evictions. Clients that took the old map get the new one with their next refresh. A survey
waits 5 s for absent nodes, so it finds the announcers too. If a lost group turns out to have unknown voters after that, the run fails,
because its plan would discard their replicas.

**Rejected.** Merging every announcer's map. Maps merge by version, so the cells of a history that a recovery has ended would come back.

**Test.** The first three tests of `UnknownNodeTest`.

**Cost.** One map transfer per unknown announcer and second, at most four at a time, while the directory is unavailable or after a recovery.
