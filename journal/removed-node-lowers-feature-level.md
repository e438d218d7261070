# A removed node of 0.5.0 lowered the feature level

**Found by** a model tester. The last node of 0.5.0 was drained and stopped, and started again after a reboot. It was admitted. An upgraded
node that restarted then ignored write tokens, and a delayed write replaced a later acknowledged one.

**Cause.** The node superseded its `REPLACED` record, because its `machineId` had changed. The directory took the higher version without the
level check of an admission. That record lowered the level in every map, and below level 3 the gateway dropped a request's token.

**Fix.** The directory supersedes such a record with `REPLACED`, so the node exits. No record lowers a committed level, which matters while
the directory is down. The gateway checks every token, also before it has learned of the level; until then it ignores only the 48 zeros
with which a caller asks for its first.

**Tests.** `LateDowngradeTest.removedNodeReturnsOnlyAtTheCommittedLevel`,
`CommittedFeatureLevelTest.recordOfAnEarlierReleaseDoesNotLowerTheCommittedLevel`,
`HttpWriteOrderTest.issuedTokenIsCheckedBeforeTheNodeLearnsOfTheFeatureLevel`.

**Cost.** A node that has not learned of the level answers a stale token with 503 and no new one.
