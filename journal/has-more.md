# Reporting that `k` has cut off a search

**Problem.** A model tester searched by radius and got `k` neighbors, with nothing to say that more were within `max_distance`.

**Decision.** With `max_distance`, the client asks for `k + 1` neighbors and returns `k`. Without it nothing changes on any node, and a full result counts as having more.
A partial result always does, since a missing cell may hold a point.

| Option | Result |
|---|---|
| True whenever the result has `k` neighbors | Wrong for exactly `k` points in the ball |
| A flag from the scans | A scan prunes at the k-th distance, so it does not see the points between that and `max_distance`. It would need the next neighbor anyway, and a new message. |
| A second query after a full result | Twice the work, and two states of the data |
| **`k + 1` in the client** | No new message. The ball grows to the next neighbor, never beyond `max_distance`. |
| `k + 1` for every search | Exact everywhere, but every top-k search reads a larger ball |

The cost for a search without `max_distance` is one comparison in the client and 16 bytes of JSON. It was not timed.

## Compatibility

- Nodes now accept `k` = 10,001. One of 0.6.0 refuses it, and the client repeats the search with 10,000. Exactly 10,000 points in the ball then count as cut off: no request that such
  a node accepts can tell. In a rolling upgrade of three nodes, that was the only one of eight cases that differed from the exact answer, and only until the last node was upgraded.
- A new component of `SearchResult.Exact` would break record patterns, and a new subtype would break exhaustive switches. The type of the neighbor list carries the flag instead.
- Binary results get the flags in version 2, which the `Accept` header requests. A node of 0.6.0 ignores that header, whereas it would refuse a new version of the queries.
- The Python client also asks for `k + 1` itself, so that it is exact through a node of 0.6.0.
