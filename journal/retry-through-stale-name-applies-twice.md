# A retry applied twice if its client had cached the alias's name as a collection's

**Found** by a tester (a model), in 4 of 6 rounds, without a fault. A Java client had written to a collection whose name then became an alias. Another client wrote through the alias with a `WriteIdentity`, and the alias switched. The first client repeated that identity, and replaced a newer value in the new target.

**Cause.** The cached record had no former targets, so `WriteRouter` sent the write without a `WriteTarget`. When the ID shard reported the deletion, `CollectionRouter` repeated the attempt in the name's new target, and nothing asked the former ones.

**Options.** A map sync before each write would add a round trip, and still race with a switch.

**Fix.** A write with an undated identity through a name always has a `WriteTarget`. If that is outdated, the call starts again with the name's former targets. The tester's script now fails in 0 of 6 rounds.

**Cost.** No further request while the cached record is current.

**Test.** `WholeCallTest.retryWithAnIdentityAsksTheFormerTargetsOfANameThatIsCachedAsACollection`.
