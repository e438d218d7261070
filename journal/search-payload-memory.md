# The memory of the payloads that searches return

## Problem

A neighbor can have 64 KiB of payload. The coordinator estimated their sum from the home cell, and scans counted nothing: one pass could read 32 MiB for each of 64 queries.
Three nodes with heaps of 256 MiB held 1,000 payloads of 60 kB among 3,000 points. When 48 clients searched with `k` = 500, two nodes ended with `OutOfMemoryError`.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Reserve `k` times 64 KiB | A node with that heap would run 12 searches with `k` = 20, whatever their payloads. |
| Charge each payload as it is read | Under contention all searches stop halfway, and none finishes. |
| Fetch the payloads by id after the search | It adds a round trip, and a point may have changed by then. |
| **Guess a limit, reserve it, and repeat with eight times as much if it was too low** | The guess can only cost time. The third attempt has room for the largest payloads. |

The limit travels with each scan. A scan's result reads its payloads on access, so only the merger holds any, and never more than twice the limit.
Queries and scans have separate budgets, since queries would otherwise take the memory that their own scans need.

## What failed

- **Dropping all payloads at the limit** refused searches whose result was small, because a cell that was scanned early had large payloads that the result did not need.
  Now the farthest give way. A neighbor of the final result then lacks its payload only if the nearer ones, which are in the result too, fill the limit.
- **Refusing a scan that found no memory** wasted the scans of its query on the other nodes. With 21 cells, 2 of 49 searches with 7 MB of payloads succeeded. Now a scan waits up to 300 ms, and 18 of 51 do.

## Result

The same load ends no node, and with one cell no search fails except for its size. These runs had three nodes and 48 clients on three busy cores, so their rates say little.
A slow client's replies are bounded as before, by closing its connection.

## Gets and scrolls over HTTP

48 concurrent scrolls of such payloads in 64 ID shards also ended a node. A scroll that had been refused its memory kept collecting the replies that were still in flight, and each point kept its whole reply.
Concurrent gets all failed with 429, 157 of 157, because each reserved a part of what it needed. Now a refused lookup drops its points, and the first reply reserves the predicted size of the whole lookup, up to 16 MiB.
The node survives both loads. Of 114 gets, 7 succeeded, and the others were refused early, since the request memory holds two at once.
