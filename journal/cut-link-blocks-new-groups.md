# One cut link blocked every creation of a collection

Found by a tester (a model) of 0.7.0. With the link between two of five nodes cut, each creation timed out after 30 s, while the cluster reported no problem.

**Cause.** Each voter of a new group asks all others directly whether they know the group. With at most five nodes, every ID shard has both ends of the link. The cells of splits, imports and rebuilds are founded in the same way.

**Options.** Leaving one end out would start the groups with fewer voters, and each of the three callers would need that choice.

**Fix.** A request of the founding that gets no reply passes through the group's other voters, from feature level 5 on. The answer is still later than the start of the voter that asks, so it proves the same.

**Cost.** A new message, `RelayedFounderRequest`. If a voter is really down, the attempt fails only once the others have checked that too. A group of two voters has no relay.

**Tests.** `NewGroupTest.collectionIsCreatedBesideACutLink` and `voterBehindACutLinkStillRulesOutAProof`.
