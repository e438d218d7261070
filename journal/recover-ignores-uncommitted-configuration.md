# `recover` waited for a group that could never commit

**Found** by `RepairStepTest`. Every run failed with "2 of 3 voters are present with data, but do not commit".

**Cause.** The survey counted the voters of the map's placement. The replicas' logs had a later, uncommitted configuration, which had
demoted a present voter and needed an absent one.

**Fix.** Replicas report their latest configuration, and a group without a present majority in it is rebuilt.

**Test.** `RepairStepTest` with seed 2.

**Cost.** None.
