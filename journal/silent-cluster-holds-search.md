# A search waited for its whole timeout when no node answered

**Found by** a tester (a model). A query may wait 3 s for an unavailable cell.

**Cause.** Only a coordinator's reply started that wait, and there was none.

**Fix.** A search fails as `UNAVAILABLE` once no connected node has sent anything for 2.6 s, and five nodes, or all of a smaller cluster, are unresponsive.
The silence of fewer nodes shows nothing, because a hotspot's client may have asked only overloaded ones.

**Test.** `PartitionedRequestTest.searchEndsWithinThreeSecondsWhileNoNodeAnswers`.

**Cost.** A search no longer outlasts a restart of the whole cluster, or a stall of the client's link, that takes over 3 s.

**Open.** A search that meets several outages can take 3.5 s: `searchEndsWithinThreeSecondsWhileRandomLinksAreCut`. Deducting the time of retried reads from the
coordinator's later ones still left 3.2 s, and was not kept.
