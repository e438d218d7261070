# Writers with tokens starved a writer without one

**Found by** a model tester of the [token renewal](python-write-token-livelock.md), which caused it. Beside six current Python clients that
wrote one id, two clients of 0.5.0 completed 7 writes in 15 s, and 2 failed.

**Cause.** A caller with a token keeps its turn across its retries, each of which starts later and so makes the waiting writes stale. A
caller without one lost its turn at each refusal, and started again at the end of the queue.

**Fix.** Its retry keeps the start of its first attempt for the order of the queue. While it backs off, it delays nobody. The two clients
then completed 369 writes, and none failed.

**Test.** `ContendedHttpWriteTest`. **Cost.** A shard's leader keeps the start of its last 256 such requests. At first it kept
each for 300 ms, and a caller with a longer backoff still starved.
