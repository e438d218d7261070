# The Python client never learned of added nodes

**Found** by a model tester: a cluster grew from one node to three under a busy client. After the first node stopped, every call failed.

**Cause.** The node list was refreshed only after a failure, and then through the nodes that had failed.

**Fix.** A call also starts a refresh once the list is older than 20 s and 2 s per node. Every refresh runs on a short-lived thread, so no call
waits for it. An unchanged list keeps its order, and so its connections. A known node stays if an isolated one reports it as `UNKNOWN`.

**Test.** `test_discovery.py`.

**Cost.** By calculation, 2,000 busy clients request 2.5 summaries per second from 400 nodes, and 100 from 10 or fewer. An idle client still
learns nothing: a permanent thread would make every `fork` one of a multi-threaded process.
`test_idle_client_discovers_added_node` shows that, and is expected to fail.
