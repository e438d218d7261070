# The owner thread does the I/O
A separate I/O thread would add two hand-offs per request, so the owner thread drives Netty's `ManualIoEventLoop`. Timers
are in a hierarchical wheel, because each request adds and cancels one. Neither was measured against an alternative.
Nodes with several cores also have [query loops](query-loops.md).

CPU of the server thread, kernel included, to receive a SearchRequest and send a SearchReply on loopback. One connection,
three samples of 0.5 s, a shared machine with load average 16:

| Requests in flight | Plaintext | JDK TLS 1.3 |
|---|---|---|
| 1 | 23.5, 16.8, 19.4 us | 29.9, 38.7, 56.3 us |
| 16 | 3.4, 1.7, 1.7 us | 8.4, 8.3, 8.9 us |

The cost is mostly per turn, not per message, so batching matters far more than encoding. BoringSSL was not measured.
