# Isolated read replicas failed searches

- **Found by:** A model, in the simulator, from a model tester's lead.
- **Symptom:** A cell's eight read replicas were cut off from its voters, but not from the client. Searches failed, although the voters could answer.
- **Cause:** Read replicas that have not noticed their stall can use up a search's attempts. Besides, a client skips the voters of such a cell until its read
  replicas have been unready for 4 s, and a search waits for only half of its timeout.
- **Fix:** A search has [up to five attempts](search-ignores-bridging-node.md), which fixes the one case that was seen with a long timeout.
- **Test:** `PartitionedRequestTest.searchSucceedsWhileCachesAreIsolated`; one of its 12 seeds fails without the fix.
- **Open until 0.7.0:** The 4 s. With [caches](caches.md), `searchWithAShortTimeoutSucceedsWhileManyCachesAreIsolated` passes. The 4 s protected the voters during a [scale-out](scale-out.md), and at first
  a read replica could not tell a partition from overloaded voters; [failing at once](isolated-coordinator-delays-searches.md) there made `HotspotScaleOutTest` fail.
