# Old voters acknowledged writes after `recover` during a partition

**Found** by a model tester of 0.5.0; the documents had it as a limit. **The writes are still missing from the cluster**, but are now kept and
reported.

**Symptom.** One of three nodes was cut off, and `recover --accept-data-loss` ran on it. The two others went on acknowledging writes. When
the partition ended, they moved their data to `store.quarantined`, which the next eviction or `purge` deletes, and nothing reported a loss.

**Why no fence exists.** Take three runs with the same partition of {A, B} from {C}.

1. Nobody recovers. Healthy cells must keep serving, so A and B acknowledge writes, however long the partition lasts.
2. A and B are destroyed. `recover` must work from a minority, so it succeeds on C.
3. A and B run, and `recover` runs on C.

A and B receive the same messages in runs 1 and 3, and C the same in runs 2 and 3. So in run 3 both sides serve. A membership lease gives
up run 1, and a majority rule for `recover` gives up run 2. Replaying the writes afterwards is unsound too: the two histories have no
common order, so a replay could undo a later write or delete.

The command therefore does not guess. It refuses while an absent node accepts connections, and unless `--evict` names each one as stopped. The loss now needs that statement to be false.
Refusing whenever a connection times out would give up run 2, because a destroyed machine is silent too.

**Change.** An evicted node whose ID shard had a majority of evicted voters renames its store to `store.diverged-N`, and so does an
[outdated sole voter](old-sole-voter-rolls-back-cluster.md). Nothing deletes it. The node logs an error, and the status has the problem
`DIVERGED_DATA` until the operator has removed it. The node does not store its own eviction, so that a node can start on that store, and
`export` can read it.

**Test.** `EvictionTest.onlyEvictedMajoritiesMayHaveDivergedWrites`, `DivergedStoresTest` and `StatusBuilderTest`.

**Cost.** The kept store takes space, and the problem also appears if the evicted nodes were stopped and took no write.

**Checked** by a reviewer (a model), by reading. The argument holds, given that `recover` must work from a minority and that `--evict` is false. Timing the wait on every present node
would narrow the case of a wrong clock; that is not built.
