# `recover` skipped the open intents of a shard with 1,000 membership changes

**Found** by a tester (a model), by reading. A write that a search had returned could be undone.

**Cause.** `IntentReplay` must skip the intents of a group that an earlier repair has replaced. It recognized them by a version bound that it derived from
the placement's version, which every membership change raises too.

**Fix.** It compares the terms of the survivors, which show their groups. The intents of a replaced group were replayed before its replacement.
A stored repair version in each intent is therefore unnecessary.

**Cost.** None.

**Test.** `RepairIntentTest.insertionSurvivesInAShardWithManyMembershipChanges`.
