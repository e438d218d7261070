# A leader's fast clock ended a lease early

**Found by** a model that tested the limits of 0.5.0. With a leader's clock at three times the rate, a follower that was cut off gave a stale result.

**Cause.** The leader measured the lease on its own clock alone.

**Fix.** Each `AppendResponse` has its sender's monotonic time. At a grant the leader converts the expiry to each voter's clock, and it
acknowledges a write without the holder only once one of them has passed that too (`LeaseTable`).

Removing a holder discarded its lease once that had expired on the leader's clock alone. It now needs the same confirmation
(`FastLeaderClockTest.removalEndsNoLeaseThatHasExpiredOnlyOnTheLeader`).

**Rejected.** Measuring rates before a grant misses a clock that speeds up afterwards, as in the test.

**Test.** `ClockRateTest`. **Cost.** 8 bytes per response, and a round trip when a write has to outwait a lease.

**Limit.** The guarantees still assume 5%. The check does not cover two fast voters, a sole voter, a voter of 0.5.0, or a lease that outlasts
its leader's term; each has an expected failure in `ClockRateTest` or `FastLeaderClockTest`. In the first two, no majority has a correct clock.
A voter of 0.5.0 sends no time, and may be the only one that answers. A new leader could wait a whole lease on another voter's clock. That was not tried, because it prolongs every failover.
