# An isolated node delayed searches until their timeout

- **Found by:** A model tester of 0.6.0.
- **Symptom:** One of three nodes was cut off from its peers, but not from a Java client. For as long as that lasted, 691 of 1,000 searches with a
  timeout of 250 ms failed.
- **Cause:** The node answers pings and is idle, so the client prefers it. It waited 400 to 700 ms for its voters anew in each search.
- **Fix:** A voter of the home cell that has no lease fails a search at once if all other active voters have been unresponsive for 700 ms, and the
  client has a further attempt. The last attempt still waits. The client's queue gives a failed search to a replica that it has not tried.
- **Test:** `PartitionedRequestTest.searchWithAShortTimeoutSucceedsWhileANodeIsIsolated`; 8 of its 12 seeds fail without the fix. The tester's script now has no failure.
- **Cost:** A lookup of one voter's state per search. Searches that start at the isolated node take one more round trip.
- **Failed attempts:** The same rule for proxies and read replicas delayed a scale-out (`HotspotScaleOutTest`), so an isolated one still waits up to 700 ms.
  With the node's change alone, its credits returned first, and a queued search spent all attempts on it
  (`requestSucceedsIfOneSideHasAllItsGroups`, seed 7).
