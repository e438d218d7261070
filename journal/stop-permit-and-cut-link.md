# The only link between two voters got a stop permit

**Found** by a tester (a model) on three real nodes, with the link between two of them cut. The third got a permit, and after its stop every request failed.

**Cause.** The gate counted the voters that answered this node, and did not ask whether they reach each other.

**Fix.** The gate tests the links between the available voters of each group with `LinkInquiry`, which 0.7.0 answers too. One of them must reach a quorum in both directions.
The cached results of `PeerLinks` were not used: they exist only for links that a leader already suspects.

**Cost.** One more round of messages per permit: two inquiries for each pair of other voters that share a group with the node. `status` still does not report a cut link.

**Test.** `StopGateTest.onlyLinkBetweenTheOtherVotersGetsNoPermit`.
