# The mutation `restarted-seed-needs-no-proof` survived the simulator

**Found** by a run of the mutations. The product was right: the mutation loses a write, and the code without it does not
(`NewGroupTest.seedFromBeforeTheFoundingIsNoQuorumWithALaggingVoter`).

**Cause.** `FORGOTTEN_CELL` restores a disk from one of its first 23 operations. The files of the space reserve had come to take all of those, so no such disk had a node id.

**Fix.** `DiskHistory` counts them from the creation of the first log file.
