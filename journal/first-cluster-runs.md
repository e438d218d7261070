# What the first cluster runs showed

All runs were single runs on a shared machine, with one core per node. Only the first row is a large enough change to be
beyond the noise.

| Problem, and how it showed | Change | Result |
|---|---|---|
| A bulk load of 5 million points ran at about 13,000 points/s on 8 nodes. A profile put 87% of the event loop in admission: each finished cell probe made the shard route every waiting row again, and the probes expired meanwhile. | A request caches its leaves and the cells that have answered, and is not examined while it waits for probes. | 71,000 points/s |
| One cell grew to 48 times its limit without a split, under 20,000 single writes/s on cold nodes. Split planning queued behind segment builds, at nice 10 on saturated cores. | Planning has its own lane and half the sample; builds run at nice 4. | 77 cells from one under 2,000 writes/s. The run at 20,000 writes/s was not repeated, so the gain of the change alone is unknown. |
| The C2 compiler used 20 s of a node's first 100 s. | `dontinline` for the server, Raft, protocol and Netty channel packages. | C2 15 s, and p99 39 ms to 13 ms at 2,000 queries/s. The admission fix landed between the two runs. |
| At 9 writes/s per shard, almost every write got a second log entry for its completion. | Completions wait 500 ms, not 100 ms, for the next batch. | Not measured alone |
| One node won 108 elections during a bulk load, because turns took longer than the 250 ms election timeout. | The timeout is 400 to 600 ms. | Not measured alone |
| Stalls of 1 to 2 s while another process deleted large files. The guess is that deleting a segment waits for the file system's journal. | Segment files are deleted off the event loop. | Not confirmed |

A review found two faults that no test had hit:

- A witness that was silent while a rolled-back node restarted would accept that node once its WAL had grown past the
  remembered position. Messages now carry the position at boot, so the witness refuses the whole run.
- The cap on sessions could evict a request that was still being retried. The cap now evicts only sessions older than
  twice the longest timeout.

## Where the time goes

At saturation on `blobs`, the scan takes 64% of the event loop and the codec about 9%. The WAL thread adds a tenth of the
core. The next steps, in the order of their expected gain: fewer fsyncs and messages per write on small clusters; a cheaper
first-stage filter for `photos`; constant method handles in the codec; an ahead-of-time cache for start-up.
