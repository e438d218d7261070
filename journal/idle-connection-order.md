# A test assumed the order in which connections become idle

With six JVMs on two busy cores, `HttpConnectionTest.replacesOnlyIdleConnectionsAtTheLimit` failed in 1 of 6 runs: the server had not closed the first connection.

**Cause.** The test. An I/O thread marks a connection as idle after it has written the response. If it is preempted in between, the second connection, on another thread, is idle for longer, and the
server rightly closes that one.

**Fix.** Before the connection that exceeds the limit, the test sends one more request on each connection but the first. The server has at most 6 I/O threads, so that of the first has by then served one of the 15 others.
The assertions are the same.
