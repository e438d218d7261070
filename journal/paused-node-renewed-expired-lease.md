# A node that was paused during its eviction renewed its membership lease

**Found** by a model tester of c2e5350b.

**Symptom.** A was paused and B killed, and `recover` on C evicted both. C stopped. A resumed for a moment, as `systemctl stop` makes it,
and both restarted. They acknowledged a write that was lost when C started.

**Cause.** `MembershipLease` checked its expiry only at the start of a run.

**Fix.** The end of a pause of over 3 s counts as a restart. A node whose lease has expired needs another node's reply to a later report.

**Failed attempt.** Accepting any reply: a deposed leader of the directory answers its own reports.

**Test.** `DemotedVoterTest.nodeThatWasPausedDuringItsEvictionRenewsNoLease`.

**Cost.** A pause of all nodes for over 20 s, followed at once by their restart, waits for an absent voter as a stop of that length does.
