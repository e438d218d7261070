# A search waited longer than 3 s for an unavailable cell

**Found by** a model tester of 0.5.0: errors took 6 s, and partial results up to 10 s. A later test showed that one failed search
counted up to three times in `QUERIES_FAILED`.

**Cause.** The 3 s applied to each round of each coordinator. The client asked up to three, and waited half its timeout for a credit.

**Fix.** The client keeps one budget (`OutageWait`), and sends each coordinator the rest, at least 250 ms. A wait for a credit counts while
the cell's replies report an outage. A coordinator that reaches no majority of a cell's voters gives up after 0.7 s, unless it is the
last, so a second one can still wait for an election. Only the last attempt counts as a failed or partial query.

| Option | Finding |
|---|---|
| Stop waiting at the client 3 s after the first attempt | By reasoning: fails an expensive query whose first coordinator was cut off |
| An equal share for each coordinator | By reasoning: every election would send all waiting queries back to their clients |
| The third attempt is the last | Concurrent hedges ended the search without any attempt being marked, so it was not counted |

**Tests.** `LostCellSearchTest`, and `QueryExecutionTest.waitsOnlyOnceForTheUnavailableCellsOfSeveralRounds`.

**Cost.** A search no longer outlasts an outage of 3 to 9 s by accident. Each further unavailable cell in a later round adds 250 ms.
A search that ends at its client for lack of a credit is not counted. Nodes of 0.5.0 ignore the two new components of `SearchRequest`.
The Python client goes on retrying a failed search for `timeout_s`, as documented.

## Partial results after 4 to 5 s

Model testers later saw two, of 4.2 and 5.2 s, from the Java client. Simulated partitions gave the same: a coordinator began a new wait
when it restarted the query, and after a cell's replicas had reported the outage instead of timing out. Both now share the first wait
(`QueryExecutionTest.waitsOnlyOnceDespiteARestart`, `waitsOnlyOnceIfTheReplicasReportTheFirstOutage`).

| Errors and partial results later than 3.1 s, in 30 seeds | Before | After |
|---|---|---|
| A partition, 21,000 searches | 117, up to 4.6 s | 5, up to 3.5 s |
| A third of the links cut anew every 4 s, 24,000 searches | About 500, up to 6.3 s | 254, up to 5.0 s |

**Open.** A wait for an election in one round does not shorten the next round's wait for another cell. A client that has no reply does not
know of an outage: it waits half its timeout for a credit, and up to all of it if no node answers. Neither can tell an outage from a slow
query, so a shorter wait would fail searches of healthy cells; that was not tried. The Python client waits at two nodes for a partial result,
since the HTTP API has no field that shortens the second wait. Expected failures: `PartitionedRequestTest.searchEndsWithinThreeSeconds*` and
`test_partial_result_waits_only_once_for_a_lost_cell`.
