# An HTTP write without a token is redirected

**Problem.** A proxy or the network can deliver a write after its caller has given up and a later write of the id has been acknowledged. A request that
holds nothing from the cluster [looks the same whether it is new or late](delayed-plain-write.md). 0.6.0 guessed from gaps of 100 ms in the input, a wait
of 2 ms for the end of input, and positions in a pipeline. Model testers found a new miss after each refinement, and two stayed open. A third open bug, a repeated `PUT`
that listed a stored id as refused, came from guessing whether a proxy was involved.

**Rule.** A write runs only under a token. One without gets 307 with a fresh token in `Location`, which only a caller that still waits can follow. A failed `PUT`
always lists its ids as unknown. All the guesses are deleted.

| Option | Result |
|---|---|
| More timing rules | None is complete: a request that is held whole, and arrives on a new connection, shows no gap |
| 428 without a token | Safe, but every existing script stops until it fetches and sends a header |
| A mandatory version per id | A token per id, and a read before each write |
| Writes without a token only create | A late create undoes a delete, unless deleted ids are kept forever |
| **307** | Safe. wget, requests, urllib3 and Node's `fetch` work unchanged, and curl with `-L`. |

## What real clients do

`test_redirected_writes.py` runs those five against real nodes, with TLS and a bearer token too, and with bodies of 1 and 20,000 rows.

| Finding | Decision |
|---|---|
| Without `-L`, curl exits with 0 on a 307, even with `--fail` | For `User-Agent: curl/`, the body ends one byte before `Content-Length`. curl 7.88 prints it and exits with 18; with `-L` it ignores the body. |
| Through nginx 1.22 and HAProxy 2.6 over HTTP/1.1, curl does the same. Over HTTP/2 both reset the stream, and `curl -L` exits with 92. | Kept; `--http1.1` avoids it. Not truncating behind a proxy would let a script lose its writes with exit code 0, and would need proxy detection again. |
| `fetch` of Node.js 20.20 throws after any 307 if the body is a `Buffer` or a typed array, because it has detached the body's memory. It fails against a mock too; 26.10 follows. | Documented. The write stores nothing and the caller gets an exception, and no response of a server can avoid that. |
| The JDK resolves a `Location` that is only a query by RFC 2396, and drops the path's last segment | The query also holds the path, which the node restores |
| The clients of the earlier bug scripts send `Location` unresolved, with no path. The first version answered 404, and four scripts failed in their set-up. | The same. Only an empty path or the parent path is replaced, so a proxy can still filter by path. |

A `Location` with a path would avoid the last two, but breaks behind a proxy that adds a prefix.

## Stale tokens

The token comes from the redirect, so only a concurrent write of the same id makes it stale. The node then redirects again, at most twice, and only if no row was admitted:
a caller without a `client_id` would otherwise apply those rows twice.

Three attempts were expected to be enough, and were not. With eight callers that write one id through three nodes, 23 of 200 writes ended with 409, and 69 of 200 with equal
bodies, because each renewed token raced with the next writer. The redirect now carries a random key under which the ID shard keeps the write's turn, and then none of those 400 writes fails.
Overlapping batches can still get 409 for some of their ids.

Pipelined writes each get their own 307, so a pipeline no longer orders them, nor a read behind them. Holding later requests until a redirect is followed would deadlock, since the
repeated request is behind them.

## What a sequence no longer does

Two bug scripts of 0.5.0 send sequence 1 again after sequence 2: one after 125 s beside 20,500 other clients, one after the rebuild of the ID shard. They stand for a delayed
request by a new call, whose client follows the redirect. That is a caller that waits, so if the shard has forgotten its session, its write counts as new and wins.
When the two requests of the first attempt are really held and delivered late, each gets 307 and stores nothing.

A model reviewer found that the first script still showed a change of contract: 0.6.0 recognized the retries of such callers for 30 minutes, and the shard now forgot them after two
although memory was free. A shard now shortens the retention only beyond the number of clients at which 0.6.0 refused new ones (`IdShardTest`). After a rebuild no rule can tell
a retry from a new client. 0.6.0 refused both for 30 minutes; now both write.

## Cost

`tools/http_write_latency.py` sends sequential JSON upserts of 64 dimensions to three nodes, which share four cores of an Intel Xeon at 2.8 GHz with it. Each entry has the
median in ms of three runs, alternating between the builds. Other work kept the machine's load at 37 to 93, so only the two modes of one run, whose requests alternate, are comparable.

| Rows | 0.6.0, no token | 0.6.0, header | Redirect | Header | Redirect / header |
|---|---|---|---|---|---|
| 1 | 6.8, 9.2, 8.0 | 6.8, 9.0, 8.0 | 8.7, 9.3, 8.6 | 7.0, 7.4, 6.8 | 1.25, 1.26, 1.26 |
| 100 | 9.5, 20.0, 17.6 | 9.5, 19.1, 17.6 | 14.7, 22.4, 21.1 | 11.2, 18.1, 16.7 | 1.32, 1.24, 1.27 |
| 10,000 | 253, 395, 233 | 215, 350, 254 | 293, 504, 524 | 203, 390, 379 | 1.44, 1.29, 1.38 |

The last row has only eight requests per median; 0.6.0's two modes, which do the same work, differ there by up to 17%.

The first request is read and validated whole. A redirect from the headers alone would save one upload with `Expect: 100-continue` and one decoding, but the node would have to ask every
ID shard for a token instead of those of the ids, and a node that is not ready could not list the ids that it refuses. Callers that care send the header.
