# A query of over 2,048 cells made nodes refuse its own next round

**Found by** a model tester of 0.5.0, from reading; reproduced with scripted nodes that apply the real limit of the scan queue.

**Cause.** Rounds of 2,048 cells followed each other after 1 ms. On few nodes, the first rounds filled each scan queue beyond 250 ms. All
replicas then refused the next round, and the query ended as overloaded on an idle cluster.

**Fix.** A further round waits while the query's own scans at any node exceed an eighth of that limit.

**Test.** `QueryExecutionTest.delaysARoundThatItsOwnScansWouldMakeTheNodesRefuse`.

**Cost.** Such a query can leave some nodes idle between its rounds (not measured).
