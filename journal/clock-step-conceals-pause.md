# A client's clock that fell back concealed a node's pause

**Found by** the model that fixed [the second hidden pause](second-hidden-pause-after-slew.md). A pause is hidden from a node, and the time in a client's requests
falls back by as much. The node sees no lead, and answers from an expired lease.

**Cause.** A node kept one record per address, and trusted senders that cannot report a step.

| Sender | Fix |
|---|---|
| An HTTP caller whose clock is set back | A lease needs `Coppice-Clock-Id`, which the caller changes at such a step. A new id gets no lease for 1.1 s. The Python client compares its wall clock with the monotonic one at each request. |
| A client that lags behind another at its address, by HTTP or in Java | Each clock id, and each binary connection, has its own record. |
| A Java client of 0.5.0 that lags or is set back | It gets no lease. Current senders mark their requests (`TIMELY_CLOCK`), which 0.5.0 ignores. |

**Rejected.** A Python clock that cannot step back. After a step, older and newer processes of one machine would differ for good, which is the second row.

**Tests.** `SharedAddressTest`, `PauseTest.oldClientThatLagsByThePauseGetsNoStaleRead`, `HttpApiTest.flagsPartialResultAndForwardsOptions` and `test_clock_id.py`.
The expected failure in `ClockLeadTest` gave one record identical input with and without the faults; it moved to `SharedAddressTest`, with a new clock id at the step.

**Cost.** Searches of the Java and Python clients of 0.5.0, and of HTTP callers that send only `Coppice-Time`, take a round trip to each cell's leader, run on the
owner thread, and wait during an election. Throughput was not measured. So do those of a new Python client for 1.1 s per node. A node keeps up to 32,768 records,
and then forgets them all. Scans that a node of 0.5.0 coordinates still use leases, so the fix is complete only after the upgrade.
