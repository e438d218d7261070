# Searches with a large k

## Cheap queries beside them

Beside searches with k = 10,000, the p99 of cheap queries rose from 10 to 201 ms. The cost classes share the time fairly, but one such scan takes
tens of milliseconds, and nothing could interrupt it on the event loop. A cheap query waits for several turns of the loop.

| Option | Result |
|---|---|
| Divide a scan into steps | Not built. The searcher's state would have to outlive a task. |
| Run the whole most expensive class on another thread | Not built. It also holds wide queries of short scans, which would then compete with segment builds. |
| **Run a scan on a thread of low priority if its k alone exceeds a task** | See below |

One one-core node answered 1,200 cheap queries/s beside an offered 300 large ones, on a busy machine. Each row is one run.

| | Cheap p50, ms | Cheap p99 of a typical second; of the worst | Large answers/s |
|---|---|---|---|
| Before, `towns`, after 20 s of warm-up | 12 to 14 | 45; 453 | 11 |
| After, the same | 1.4 | 10; 242 | 7 |
| After, `grains`, after 40 s | 2 | 17; 39 | 2 |

The slow seconds of the short warm-up were not traced. The large searches now get only the time that everything else leaves, or a tenth of a core.

## Files of such queries

`coppice query FILE -k 10000` failed on an idle node. It kept 16 queries in flight, and a query fails after waiting for half of its timeout. The Java
client's batches had the same defect, with 128. Both now use the window of the HTTP batches, with a target of an eighth of the timeout.
The gateway's target of 25 ms would have reduced any batch of slow searches to one at a time, however large the cluster.
