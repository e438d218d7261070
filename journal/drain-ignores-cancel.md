# `drain` kept waiting after a cancel, and blamed groups of other nodes

**Found** by a model tester, as leads.

**Cause.** The command polled only the replica count, and quoted the cluster's first unavailable group.

**Fix.** It exits with 1 once the node has been `UP` for 10 s. The status does not list the requested drains, and shows a draining node as
`UP` until its next report, so one poll is not enough. It names only groups with a replica on the node.

**Tests.** `DrainCancelIT`, `DrainCommandTest.ignoresUnavailableGroupsOfOtherNodes`.

**Cost.** While a group is unavailable, each poll also fetches the full status. A cancel goes unnoticed while the node is down.
