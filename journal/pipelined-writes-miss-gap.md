# Pipelined writes undid a later write, although their caller had closed the connection

**Found by** a model that read the code: of several pipelined writes without a token, only the first got the
[idle gap](delayed-plain-write.md#a-delay-that-the-connection-shows) before them. The test showed that not even the first was ordered by it.

**Cause.** `InputStalls` gave a gap to one request. And a gap counts only if the caller has closed the connection, but the socket was not read
while requests were queued, so only the last write could see that.

**Fix.** A request without an idle gap of its own takes the last gap or stall of those before it. That ends when all requests are answered, or at a
response 1 s after the first one, by when a closed caller has reset the connection. While such a write runs, the node reads up to 32 KiB ahead. If that
does not reach the end of the input, the caller counts as closed.

**Test.** `PipelinedWriteTest`.

**Cost.** After a gap, a caller without a token that half-closes the connection, or has over 32 KiB queued, gets 503 for the ids that were written
since the gap began, [other than by its own earlier requests](pipelined-writes-refuse-each-other.md). Such a connection holds up to one more read of 64 KiB, besides those 32.

**Limit.** A request that starts after all earlier ones were answered is not pipelined, as far as a node can tell.

## Open: the close can be detected too late

**Found by** a model tester, on one node. A connection sends 30 bytes of an upsert of an id and stalls for 0.4 s, while another connection's upsert of
that id is acknowledged. Then the rest arrives with a half-close: a second upsert of the id, and 40 of another id, about 7 KB. The stalled write gets
503, but the one behind it can get 200 and replace the later write.

| Build | Trials with a replaced write |
|---|---|
| b719639, before the fix | 100 of 100 |
| a04ef93 | 7 of 300 |
| 0ce0777 | 12 of 300 |
| 0ce0777, without the second upsert of the id | 0 of 300 |
| 0ce0777, without the 40 other upserts | 0 of 3,000 |

These runs shared their cores with a full test run.

**Cause**, from the code; the trials were not traced. The socket is not read while the stalled request runs. The next write enables reading and waits
a fixed 2 ms (`ConnectionHandler.CLOSE_DETECTION_NANOS`). If the I/O thread has not reached the end of input by then, `HttpWriteCaller` takes the
connection as open, and the write is fenced at its read instead of at the gap.

**Test.** `PipelinedWriteTest.idleGapAppliesIfTheEndOfInputIsReadLate` is expected to fail. It blocks the I/O thread for 100 ms after each read, and checks
the time that the write's caller reports at its start. The bug showed in 25 of 25 runs, and in 0 of 6 without the delay. The test's write is the first
after an idle gap, so the race needs no stalled request before it.

**Untried fix.** Start the write only after a read has found the socket empty or closed, not after 2 ms alone.
