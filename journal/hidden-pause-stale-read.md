# A hidden pause gave stale reads over plain HTTP

**Found by** a model tester of 0.5.0. A node whose clocks missed a pause of 1 s answered searches without `Coppice-Time` from an
expired lease.

**Cause.** A lease was used unless something revealed a pause. A request without a time can reveal nothing.

**Fix.** A lease is used only if the request's time rules a pause out. Otherwise `isLeaseForbidden` goes from the gateway through the
search to each scan, which then waits for ReadIndex. Reads of cells other than scans always use ReadIndex. `--no-leases` now also
works on a node of an existing cluster.

**A query under way** measured its own age on the paused clock, so it asked for too few departures and could miss a moved point.
Replies now carry their sender's time. A query of several scans restarts if the clock of a node that answered, or its own wall clock,
has gained 50 ms. `ReplyClock` uses both ends of the round trip, so a slow reply causes no restart.

**What remains.** If the sender's clock loses the same time as the node's, as when both are paused together, the node has the same
state and input as in a run without the pause. No rule that uses a lease there can be safe; `--no-leases` and `Query.withoutLeases`
use none. The same holds for a coordinator that is paused together with the nodes that it asks. A lease holder whose clock is too
slow looks paused to its senders, and stops using leases at about 50 ms per second. A leader's fast clock is [checked by its voters](fast-leader-clock.md).

**Tests.** `HttpApiTest.flagsPartialResultAndForwardsOptions`, `PauseTest.searchWithoutLeasesIsConfirmedByTheLeader`,
`QueryExecutionTest.restartsAfterAHiddenPauseBetweenItsScans`.

**Cost.** An HTTP search without the header takes a round trip to each cell's leader, runs on the owner thread, and waits during an
election. Concurrent searches share the round. Throughput was not measured. The Java and Python clients send the time, and [identify their clocks](clock-step-conceals-pause.md). 0.5.0 nodes
ignore the flag.

Checked by a model that did not write it: the argument holds for a sender that is paused with the node.

## A client on the node's machine

It is always paused with the node. A request from one of the machine's own addresses therefore uses no lease, unless all nodes share that
machine, so that none can commit during the pause. Other nodes and the node's own gateway have checked their callers, and are exempt. A client
in another container is not recognized. The test is `LocalSenderTest`. Such a client, or a local proxy, pays a round trip to each cell's leader.
