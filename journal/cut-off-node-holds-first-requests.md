# A node that was cut off held the requests of its first seconds

**Found by** a tester (a model). In each run with two isolations, four Python counts with `timeout_s=8` failed after 10 s, while the other nodes served.

**Cause.** The [earlier fix](cut-off-node-holds-requests.md) checks the isolation when a request arrives. The node needs about 3 s to notice the cut, and retried what had arrived by then for its whole 10 s.

**Options.** Answering the open requests from a timer would release their memory while their lookups still run, and would need its own rule for the outcome of a write.

**Fix.** The open lookups and writes of an isolated node count as abandoned, so they end with their current attempt. In the same script, none of 16,270 calls failed, and the longest took 3.2 s.

**Cost.** A request that could have outlasted a cut of under 10 s gets an error that its caller must retry.

**Test.** `WriteEndpointTest.openWriteAndLookupStopRetryingOnceTheNodeIsIsolated`.
