# An evicted node joined another cluster, and its HTTP API stayed with the first

**Found** by a model tester of 0.5.0.

**Symptom.** A paused node was evicted, and a new cluster took its seed's address. The node resumed, joined that cluster, and stored half of
its HTTP writes in the former one.

**Cause.** An evicted node rejoined whichever cluster its seeds had. Its process kept the HTTP server, whose routing client was connected
to the former cluster.

**Fix.** The rejoin marker names the cluster, and the node joins no other: through a seed, or any member that announces itself. The
HTTP server also drops its client at each rejoin, since the client's map may be from a history that has ended.

**Test.** `EvictionTest.evictedNodeRejoinsOnlyItsOwnCluster`.

**Cost.** To move an evicted node to another cluster, erase its data directory.
