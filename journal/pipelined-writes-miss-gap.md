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
