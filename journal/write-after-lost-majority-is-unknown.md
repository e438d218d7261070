# A write that starts after a lost majority ends as unknown (open)

**Found** by a model tester, also in 0.5.0: 21 of 30 writes that started 8 to 23 s after two of three nodes had died.

**Cause.** The client chooses a dead seed as the write's relay.

**Attempt.** A ping before each new relay gave 30 refusals. `LiveMajorityTest.recoveryEvictsNoNodeThatReturnsDuringItsLease` failed with it, which was not
diagnosed, so neither it nor its test is included.
