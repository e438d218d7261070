# A Java upsert of 100,000 rows failed where 100,001 succeeded

**Found** by a model tester, at dimension 125 with one ID shard. On three nodes that shared three cores, it timed out with heaps of 1 GiB and was
refused with 256 MiB. 3,072 rows of dimension 4,096 timed out in one of two attempts.

**Cause.** Only a write above the protocol's limits was divided. One just below them was a single request of 50 MB with one timeout.

**Fix.** A write is divided as soon as it exceeds one part: 16,384 rows or 1,048,576 components. All nine writes of that run then succeeded,
against five before. The HTTP gateway still sends one request, because its sender expects a response within one timeout.

**Test.** `CoppiceClientTest.requestSizeDoesNotDependOnWriteSize`, `DividedWriteTest.dividesFewRowsOfAHighDimension`.

**Cost.** The parts are consecutive, so such a write can be slower on a large cluster (not measured), and can last several timeouts.
