# A rebuilt ID shard refused writes for two minutes

**Found by** a tester (a model). After every `recover` that rebuilt an ID shard, writes of its ids failed for two more minutes.

**Cause.** The period was to outlast the retries of earlier writes, whose sessions were lost. Since then each kind of retry has got a rule that needs no clock:

| Request from before the rebuild | Why it cannot apply twice |
|---|---|
| A delayed attempt | Its token is stale. |
| A dated retry | [Its date precedes the repair](expired-sessions.md). |
| An undated retry | [Its client has no session](undated-retry-applies-twice.md). |
| One of a client of 0.6.0 | [It is refused](release-060-is-refused.md). |

**Fix.** From feature level 5 on, a repair sets no read-only period. Below it the period stays, because a leader of 0.7.0 lacks the third rule.

**Cost.** None.

**Test.** `RebuiltShardClientTest` no longer waits 130 s before its retries and its new writes. One of its tests covers the period at level 4.
