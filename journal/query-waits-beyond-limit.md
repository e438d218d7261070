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
