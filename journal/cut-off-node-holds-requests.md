# A node that was cut off held requests until they failed

Found by a tester (a model) of 0.7.0. One of three nodes was cut off, and its `/readyz` said so. Python's counts and scrolls with `timeout_s=8` failed on it, again every 30 s, although the other nodes served them.

**Cause.** The node retried a lookup or write for its own 10 s, and answered the client's probes meanwhile.

**Options.** A client that leaves a node whose probe has no write token would help only Python, and each write that it left would have an unknown outcome.

**Fix.** A node that knows that it is cut off refuses writes, gets, counts and scrolls with 503 at once. Searches pass their own timeout, and may be partial, so they run as before.

**Cost.** The node refuses until its next check of the cluster's health after the cut has ended. It counts as cut off if it reaches neither the directory nor
[a majority of any ID shard](directory-outage-refuses-point-requests.md) or of any of its own groups.

**Test.** `HttpApiTest.isolatedNodeRefusesLookupsAndWritesAtOnce`.
