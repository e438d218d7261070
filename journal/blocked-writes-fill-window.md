# Writes to a lost cell or to one id delayed their client's other writes

**Found by** a model tester of 0.5.0, who saw it once; reproduced in the simulator with 4,000 writes.

**Cause.** A write kept its share of the client's window at the ID shard's leader while it only waited. All plain HTTP writes of a node
share one client.

**Fix.** A write whose remaining rows all wait for a stalled cell, a frozen leaf or another write of their ids moves to a second window of
the same size. If that is full and other writes wait, the blocked write is refused with `OVERLOADED`, and its client retries with backoff.
Releasing the share without a bound was rejected, because each admission round examines every waiting write.

**Test.** `BlockedWriteTest`.

**Cost.** A client can have twice as many bytes at a leader, within the node's budget for decoded writes. A write with admitted rows cannot
be refused, so beyond the second window it keeps its share until the cell's outage is known. One whose admitted rows wait for the lost
cell moves only after 3.3 s.
