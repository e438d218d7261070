# A voter that could not write its log was never demoted

Found by a model tester of 0.5.0. One node's log had been stalled on a full disk for 45 s, and a restart of another node then stopped the cluster.

**Cause.** The stalled node answered the leaders' probes, so it counted as present, and the restarted voter waited for it.

**Fix.** A node with a [stalled disk](hung-disk.md) sends a `DiskStallNotice` to the voters of its groups at each tick. A leader demotes it at once
if the other voters can commit that, and promotes it after the notices have ended and it has caught up. A rule on the match index would miss idle groups.

**Failed attempt.** Promotion was checked only after a Raft message, so an idle group never promoted the node again. It is now also checked at each tick.

**Test.** `StalledDiskTest`.

**Cost.** A new message, sent from feature level 3 on; during an upgrade from 0.5.0 such a voter is not yet demoted.
