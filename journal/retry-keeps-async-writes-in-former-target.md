# A retry kept `Async` writes in an alias's former target

**Found by** a tester (a model). After a switch had returned, a Java client started 20 upserts through the alias, and then repeated a `WriteIdentity` from before the switch. In 25 of 30 rounds, acknowledged upserts were only in the old collection.

**Cause.** [`AliasCallOrder`](async-writes-across-switch.md) took any later call's acknowledgment in the old collection as proof that the switch had not ended. A shard acknowledges a retry from its session at any time.

**Fix.** The acknowledgment of a call with an identity proves nothing. An earlier call follows the alias, or is refused if the two share an id. The other option, a flag in the reply that marks a retry, needs a new message field, and was not built.

**Cost.** That refusal also happens if the later call was no retry.

**Test.** `WholeCallTest.laterRetryKeepsNoAsyncWriteInTheFormerTarget`.
