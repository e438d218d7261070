# An undated retry through an alias applied in its new target too

**Found by** a tester (a model). A write with a Java `WriteIdentity`, or a `client_id` without `dated-`, succeeded through an alias. The alias switched, and the retry stored its rows in the new target,
or got 400 if they did not fit.

**Cause.** Such a retry looks like a first attempt, and only the former target's session knows better. An earlier fix asked that session, and was [taken back](dual-write-through-alias-is-dropped.md):
it mistook a write by name for the first attempt, and made [every write depend on the former targets](former-target-outage-blocks-alias-writes.md).

| Option | Result |
|---|---|
| The Java client remembers where it sent each identity | Covers neither HTTP nor a retry through another client. Not built. |
| Make the alias part of the client id | A retry by the collection's name would apply again. Not built. |
| Copy the sessions to the new target in the switch | No later dependence, but the two collections divide ids among their shards differently, and a switch would copy data. Not built. |
| **Record the alias in the session, and ask the former targets** | Four bytes per logged write |

**Fix.** From feature level 5 on, a session has a hash of the alias of its last write. A former target continues a write only if that matches. During an unfinished switch the write waits for the fence, instead of failing.
A gateway or Java client remembers 2,048 callers per alias that it has seen acknowledged since the switch ended, and asks no former target for their later writes.

**Cost.** Until then, a write of such a caller sends one more request per ID shard and former target, and fails while one of those shards has lost its majority. Some dependence is unavoidable: without that shard, a first
attempt and a retry are the same request. Writes without an identity, and first attempts of `dated-` clients such as the Python client, are not affected. The Python client of 0.7.0 is.

**Tests.** `WholeCallTest.retryWithAnIdentity*` and `.callerWithAnIdentity*`, `UnfinishedSwitchTest.undatedWriteWaitsForTheFenceAndAppliesOnce`, and on real processes `test_undated_retry_stays_in_the_collection_of_its_first_attempt`.
