# `recover` chose the shorter of two logs

**Found** by a model tester of 0.5.0.
Two survivors of an ID shard had applied the same entries, and one had an acknowledged entry more. `recover` read the other.

**Cause.** Survivors were ranked by their applied index, but the commit index reaches followers late.

**Fix.** They are ranked by the term and index of their last entry, as in an election.

**Test.** `RepairSourceTest.longerLogOfTwoSurvivorsIsKept`.

**Cost.** None.
