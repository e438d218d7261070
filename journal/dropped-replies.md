# A batch of searches with payloads timed out on an idle node

**Found by** a tester (a model). Twelve of 15 `searchBatch` calls with results of 1 or 10 MB failed after 10 s, although the same searches took 3 to 8 s one after another.

**Cause.** `SearchWindow` grew to 256 searches by latency alone. Once a connection had 64 MiB of unsent replies, the node dropped further ones and kept the connection open, so the client waited until its deadline.

| Option | Decision |
|---|---|
| Close the connection | Every write on it would have an unknown outcome. |
| Replace each reply by an error | An error claims that the request had no effect, which is wrong for a write. |
| **Replace only the results of reads by a refusal, and allow replies another 8 MiB** | Chosen. It also covers an application's own concurrent searches and gets. |
| **Bound the window by 16 MiB of recent results** | Chosen too, because each refusal wastes a search. |

**Cost.** A batch whose results exceed 8 MiB each runs one search at a time. A connection can hold 8 MiB and one reply more.

**Tests.** `TransportBudgetsTest.fullSendQueueRefusesReadsAndKeepsOtherReplies`, `BatchSearchTest.boundsTheBytesOfResultsInFlight`.
