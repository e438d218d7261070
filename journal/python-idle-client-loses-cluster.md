# An idle Python client lost its cluster when the nodes were replaced

**Found by** a tester (a model). All nodes that a client knew were replaced between two calls, and every later call failed.

**Cause.** Only a request started the refresh of the node list.

**Options.** A thread per client would outlive each short-lived client by its sleep, and waking it in `close` needs a lock, which [an interrupt can leave held](python314-interrupt-deadlocks-client.md).

**Fix.** One daemon thread per process holds weak references to the clients, and starts the periodic refresh of each that makes no requests. `close` ends that until the client's next call.

**Cost.** The thread wakes four times a second. An idle client fetches the summary once in 20 s, or in 2 s per node. Python 3.12 and later issue a `DeprecationWarning` for a `fork` in a process with threads; with `discover=False` there is no such thread.

**Test.** `test_idle_client_discovers_added_node`, `test_closed_or_discarded_client_sends_no_refresh`.
