# Java: a divided write stopped at an overloaded part

**Found** by a model, as a lead. If every ID shard of a part answered `OVERLOADED` until its timeout, the later parts stayed unsent. The result
was true, because it listed them as refused, but the manual says that a part ends the write only if no ID shard has answered it.

**Cause.** Only a `WriteReply` counted as an answer.

**Fix.** `OVERLOADED` counts too, since one hot cell can cause it.

**Python** needed no change. It goes on if the reply lists ids and comes before the node's timeout, as documented. Otherwise the call ends, and lists the unsent ids as refused.

**Tests.** `WriteSenderTest.overloadCountsAsAShardReply`; `test_outcome_lists_every_unwritten_id_after_an_overloaded_batch`, which passed before.

**Cost.** In an overloaded cluster, such a write takes up to one timeout per part to fail.
