# A dated retry applied to an alias's new target too

**Found by** `test_retry_stays_in_the_collection_of_its_first_attempt[True]`, on a busy machine. A write had succeeded in `blue`, the alias switched, and its retry, with a
`dated-` `client_id` and its first token, was answered from `green`. Repeated in one cluster on three cores beside three busy loops, the test failed 6 of 40 times.

**Cause.** A gateway listed the former targets from its cached map, which it updates only on demand. It could miss one in two ways, both after two switches that it had not seen.

1. It had cached an earlier target. The issuer of the retry's token sent the records of that one and of `green`, but not that of `blue`. In the test, the earlier target came from the preceding test.
2. The alias had returned to the cached target. The fence refused the write, and the client routed it again to the same collection, although the list was from before both switches. Reading the code showed this one.

The first guess, a gateway that looks the name up for the first time, did not reproduce it: the directory's reply has both records of the last switch.

**Options.** None but the last was built. More records in the issuer's reply would repair one of several replies that carry a binding. A list of former targets in each record needs a new format.
Asking the directory would put it on the data path. The map's version already says whether it is complete.

**Fix.** The gateway chooses a retry's collection only from a map that is complete up to the binding by which the write is routed. If the map's version is below the binding's, it first fetches the map from any node.
After a later fence it chooses again, even for the same collection. HTTP and Python share this path. The Java client's own retries stay in their collection until a fence has refused them, and use no such list.

**Cost.** A dated retry whose first token is not valid for the current target waits at least 50 ms if its gateway's map is behind, and gets 503 if no node has the version. First attempts send no further message.

A gateway that takes the alias's restored target for a former one answers 503 once, as before, and stores nothing. The first version of the new Python test did not repeat that request, and failed once under load.

**Test.** Three tests of `FormerTargetTest` fail without their part of the fix; the fourth shows that 503. Before the fix, `test_retry_through_a_gateway_that_has_missed_two_switches` failed on real processes in 2 of 4 runs for the first way, and in 4 of 4 for the second.
With the fix, the original test passed 150 of 150 times under the same load.

## A node that has missed a switch

**Found by** reading the code after that fix, and then reproduced in the simulator. In each case both collections got the row.

1. The first token is for `green`, and `blue` has not committed its fence. A retry through an outdated node, with that node's token, begins in `blue`. The next retry skips the former targets, and applies in `green`.
2. The same, but the first attempt has applied in `green`. One lost response is then enough.
3. An outdated node issues the first token for `blue`. A retry applies in `green`, and the alias returns. The issuer still finds the token valid, so the next retry applies in `blue`. So does a delayed first attempt.

**Cause.** A token did not say how recent its issuer's bindings were. The gateway could only ask the issuer, which compared collections, and did not ask if its own map had no former target.

**Options.** Only the last was built. Always trying the former targets leaves the second case, and brings back [the dependence on them](former-target-outage-blocks-alias-writes.md). Always asking the issuer fails if its crash has lost the response.
Asking the directory would put it on the data path. The token can carry the version itself.

**Fix.** A token names the highest binding version that its issuer knows, and the gateway compares its own map with that. If the map is older than a retry's first token, it fetches the map before it routes the retry.
If the alias's binding is newer than a token, that token is stale.

**Cost.** A token has 17 more characters. A dated retry through an alias waits at least 50 ms if its gateway has missed a change of any name. During an unfinished switch, a retry whose first token's issuer does not answer
gets 503 until the old target has committed its fence; an outdated gateway now does that too. First attempts send no further message.

**What remained.** A token has no version before feature level 5, because a node of 0.7.0 would refuse it. The version of a token from before a `recover` is ignored, because the repair may have lost it. The three cases remained possible with such a first token.

**Test.** The six other cases of `UnfinishedSwitchTest` store the row twice if tokens have no version. They use the real `WriteTokens`, issuer and client, but a copy of `WriteEndpoint`'s loop over the targets. The cases were not reproduced on real processes.

## A first token without a binding version

**Cause.** The gateway took a missing version for "no switch since".

**Fix.** It now takes it for "unknown". For such a retry it reads the binding from the directory, which closes the first two cases, and asks every former target, which closes the third.
Once tokens have versions, one without is stale for an alias, which refuses the delayed first attempt. Before that, a delayed first attempt in the third case still applies, as it does on the remaining nodes of 0.7.0.
Asking the former targets for every first attempt during an upgrade would close it only on upgraded nodes, and was not built.

**Cost.** Those retries need the directory and the former targets. They occur only during the upgrade, and across a `recover`.

**Test.** The three tests of `UnfinishedSwitchTest` with `WithoutABindingVersion` in their names.
