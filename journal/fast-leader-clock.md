# A leader's fast clock ended a lease early

**Found by** a model that tested the limits of 0.5.0. With a leader's clock at three times the rate, a follower that was cut off gave a stale result.

**Cause.** The leader measured the lease on its own clock alone.

**Fix.** Each `AppendResponse` has its sender's monotonic time. At a grant the leader converts the expiry to each voter's clock, and it
acknowledges a write without the holder only once one of them has passed that too (`LeaseTable`).

Removing a holder discarded its lease once that had expired on the leader's clock alone. It now needs the same confirmation
(`FastLeaderClockTest.removalEndsNoLeaseThatHasExpiredOnlyOnTheLeader`).

A model reviewer pointed out that lasting drift can be measured. The leader grants no lease to a member against whose clock its own has recently
gained 250 ms beyond the allowed drift (`ClockRateCheck`), whatever the other voters' clocks do. At a difference of 10% that takes 7 s, anew
in each term. A request that is delayed by as much gets no lease either, so its sender confirms each read until the next renewal.

**After an election** the leader outwaited the leases of earlier terms, and those of removed holders, on its own clock alone. It now also waits until
their remaining time has passed on another voter's clock, counted from that voter's first response of the term (`VoterClockTimeout`). Any voter that
answers can end the wait, and one of 0.5.0 does so at once. `FastLeaderClockTest.newLeaderOutwaits*` failed before. A write that waits for such a lease
takes longer by that first response, a round trip and up to 20 ms. If the only other voter restarts first, the time counts anew.

**Rejected.** Waiting while the holder's messages show an unexpired lease was not built: a holder that is cut off sends none.

**Test.** `ClockRateTest`. **Cost.** 8 bytes per response, and a round trip when a write has to outwait a lease.

**Limit.** The guarantees still assume 5%. The check does not cover two fast voters, a sole voter, a voter of 0.5.0, or a clock that was
fast before an election on the only voter of the new majority that knew of the lease; each has an expected failure in `ClockRateTest` or `FastLeaderClockTest`. These need drift that was not yet measured at the grant.
In the first two, no majority has a correct clock. If those clocks speed up once the holder is cut off, the majority has the same readings and
messages as with correct clocks and a dead holder, where it must acknowledge the write. The holder has the same as in a run without that write.
A voter of 0.5.0 sends no time, and may be the only one that answers.

**Failed attempt.** In the last case the lease is forgotten before the election. A new leader that waits a whole lease on another voter's clock, if its
group has ever had one, passed `leaderWhoseClockWasFastBeforeItsElectionOutwaitsALease`. But failovers with correct clocks then broke the limits of two tests in
`ReadTest`: 1.5 s instead of 0.45 s without recent leases, and 1.8 s instead of 1.1 s after a grant. For removed holders, each leadership transfer would stop writes for 1 s too.
