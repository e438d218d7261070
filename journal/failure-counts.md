# Counting the failures that callers see

## Problem

With two of three nodes killed for 20 s, clients counted 20,000 failed queries, and the dashboard showed an unlabeled gap. Its history lived on the directory's leader, which
was down too. Nodes also count attempts: a retry looked like a query, and a request that reached no node like nothing.

## Options

| Option | Why not |
|---|---|
| Count the last attempt, which a request marks | A client does not know that an attempt is its last, and a timeout reaches no node |
| Put the count into each search request | Costs bytes on every query, and none arrives during a full outage |
| Replicate the history in the directory | It cannot commit during the outage |
| **Clients report failures once a second; nodes keep five minutes and send them with each load report** | Chosen. Without failures it sends nothing. |

In `FailureHistoryTest` the status has exactly the client's count, during the outage and after it. With real processes, `bench` and the dashboard both counted 7,865 (one run).
A report whose acknowledgment is lost can count twice, and a client that
exits within a second of a failure does not report it. Identifying each report would cost up to 600,000 entries for 2,000 clients.
