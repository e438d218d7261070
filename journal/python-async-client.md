# Timeouts per call and asyncio in Python

A model that tried 0.6.0 as a web developer found two gaps. `Client(timeout_s=0.2)` took 1 s to fail on a paused node, and single searches through `asyncio.to_thread`
reached 625 per second with 32 callers, against 2,040 for hand-written aiohttp without retries.

## The deadline

A context variable holds each call's deadline, and the call's threads inherit it. The backoff, connects, probes, and every send and receive on a socket are limited by it.
A timeout on the socket alone would restart with each byte of a slow response. Running each call in a second thread and abandoning it would cost a thread per call,
and could not say which ids of a write were refused.

Against a paused node, the elapsed time was at most this multiple of the timeout, in three calls each:

| `timeout_s` | Search | Upsert of 20,000 points | Asynchronous search or delete |
|---|---|---|---|
| 0.05 | 1.07 | **1.36** | 1.08 |
| 0.2 | 1.01 | 1.07 | 1.02 |
| 1 | 1.00 | 1.02 | 1.01 |

The goal was 1.1. The upsert misses it at 50 ms, probably because it builds the lists of unknown ids after the deadline; that was not profiled.

## asyncio

| Option | Result |
|---|---|
| A second transport on aiohttp | Not built: it needs a second copy of the retries, the failover and the write tokens |
| A thread for each search | 400 searches/s with 32 callers, at 2,300 us of the client's CPU each |
| **Threads that send batches** | 3,200 searches/s, at 150 us each. A lone caller gets 220 instead of 290, because of the switch between threads. |

[The manual](../docs/python.md#asyncio) has the method. A batch makes one attempt, and each search without a result then continues alone. Retrying the batch would make all of its
searches wait for one that needs a lost cell. The cost is that an error for the whole request turns that batch into single requests.

A thread cannot be cancelled. If it went on retrying, it could fetch a new write token after its call had ended, and replace a later write. So the cancellation sets a flag before
the caller sees it, and the transport checks that flag after an attempt's token is chosen and before the attempt is sent.

## Deadlines of large writes

A write checked its vectors, encoded its payloads and divided its ids before it looked at the deadline, and sorted all ids for its error afterwards. Now those loops check the deadline,
and the error sorts its ids when they are first read. Against a server that never answers, with `timeout_s=0.05`, five calls each ended this much late:

| Rows of 64 dimensions | Before | After |
|---|---|---|
| 200,000 | 132 to 263% | 6 to 13% |
| 200,000 with payloads | 946 to 1,268% | 1% |
| 1 million | 879 to 1,963% | 5 to 17% |

What remains is the batches that the threads are encoding at the deadline. Beside a busy node on the same cores, calls with `timeout_s=0.2` ended 1 to 8% late.
