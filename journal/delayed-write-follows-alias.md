# A delayed write changed the next target of an alias

**Found by** a tester (a model). Packets to one node were lost, Python finished its writes on other nodes, and the alias switched. TCP then delivered
the first attempts, which overwrote one point of the new target and deleted another, in 4 of 4 runs.

**Cause.** The gateway resolved the name on arrival. The token covered the new target's earlier writes, and that had no session of the client.

**Fix.** A token stands for one collection per name. Its issuer keeps the write counter at which it learned each binding, and the lookup of a token names the collection that the gateway means.
The routing client no longer repeats an HTTP write in another collection; the gateway resolves the token again.

A map version in the token was the first idea, and was not built. It bounds the binding only from above: a gateway with an older map would apply a retry in the old target, and the delayed copy would still be valid for the new one.
It would also have changed the token's text, which nodes of 0.7.0 refuse.

**Cost.** One 409 or redirect per caller after a switch, and a table entry per name on each node. A token that a node of 0.7.0 has issued or checks has no such protection.

**Test.** `test_alias_writes.py`.
