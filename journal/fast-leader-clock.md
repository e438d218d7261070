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

**Rejected.** Waiting while the holder's messages show an unexpired lease was not built: a holder that is cut off sends none.

**Test.** `ClockRateTest`. **Cost.** 8 bytes per response, and a round trip when a write has to outwait a lease.

**Limit.** The guarantees still assume 5%. The check does not cover two fast voters, a sole voter, a voter of 0.5.0, or a lease that outlasts
its leader's term; each has an expected failure in `ClockRateTest` or `FastLeaderClockTest`. These need drift that was not yet measured at the grant.
In the first two, no majority has a correct clock. If those clocks speed up once the holder is cut off, the majority has the same readings and
messages as with correct clocks and a dead holder, where it must acknowledge the write. The holder has the same as in a run without that write.
A voter of 0.5.0 sends no time, and may be the only one that answers. A new leader could wait a whole lease on another voter's clock. That was not tried, because it prolongs every failover.
