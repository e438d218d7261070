# Slow syncs prevented elections

Found by a model tester of 0.5.0. With syncs of 350 ms on both survivors, or 700 ms on one, two of three voters never elected a leader.

**Cause.** An election needs two syncs in sequence, and its timeout of 400 to 600 ms covered both. The late grant was discarded.

**Fix.** The timeout starts when the member's own vote is durable. A candidate measures how long grants take, late ones included, and adds twice
that to its next timeouts after a vote (`VoteLatency`). The detection of a failed leader is unchanged.

**Rejected.** Counting the late grant, unless [in a separate ballot](late-grant-discarded.md),
would let a recovering voter count in an election that began before its start. Doubling the timeout after
each failed round would also back off on lost messages and split votes.

**Test.** `ElectionTest.majorityElectsLeaderDespiteSlowSyncs`, with syncs of up to 3 s and groups of three and five.

**Cost.** A split vote lasts one sync longer.
