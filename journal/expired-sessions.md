# Retries after a session has expired

## Problem

An ID shard expires a client's session by its leader's clock. If that clock jumped by 30 minutes while a caller waited for a lost reply, the retry looked new.
It was stale, got a new token and applied again, so a reader saw a value, another client's replacement, and the value again. `ExpiredSessionTest` reproduced that.

Memory is bounded and a retry can take any time, so some retries must end as unknown. The question was which.

## Options

| Option | Result |
|---|---|
| The shard keeps the highest log index of an expired session. A retry whose first token is older ends as unknown. | Needs no count, but a new or idle client has no recent token. Its first write would be unknown after each leader failure. An HTTP token is void once its node dies, so Python's retries after a node failure would be unknown too. |
| The same, and an idle client first fetches a token | Fixes the Java client for one more round trip, but not HTTP |
| Count at most a second per log entry | Handles a jump, but not a fast clock |
| Expire only by count | 400 bytes for each of 20,000 clients in each of 256 shards |
| **Keep the next sequence of the last 2,048 expired clients** | 32 KiB per shard at most. No message changes, and no new request becomes unknown. It covers HTTP and the clients of 0.6.0. |

Only later expiries remove such an entry.
A program that starts again at a lower sequence under an expired `client_id` gets an unknown outcome, as it did in 0.6.0.

## What that left

A second application still needed only a wrong clock and, while the caller waited, either 2,080 other clients on the shard or a whole `recover`, whose read-only period is timed.
`ExpiredSessionTest` with 2,100 clients and `RebuiltShardClientTest` reproduce both.

| Option | Result |
|---|---|
| Use the sequence as a time, and refuse sequences below the highest forgotten one | No new field. But the shard cannot tell a first attempt from a retry, so one clock that is ahead would block every new client. |
| Date a request by the version of the cluster map | No clock at all. But that version stands still in a quiet cluster, where every uncertain retry of a new client would then end as unknown. |
| **Date a request by any clock and by the recovery version, and mark uncertain retries** | The shard compares dates only with each other, as in Liskov, Shrira and Wroclawski's at-most-once messages, so a clock affects only availability. It costs 8 bytes per session and log entry. |

The table of expired sessions now drops the entry with the earliest date, not the oldest one. A date from a clock that is far ahead thus stays in the table, and does not raise the bound for others.
An HTTP token contains its date, so a caller only has to repeat its first token beside the new one. Callers that do not, and the clients of 0.6.0, have the table and the read-only period, as before.

A model that reviewed this found a gap: the shard compared dates only if it had no record of the request. A copy of the first attempt can create a new record, through a row that
is unmatched or was not accepted the first time, and the next retry then applied the other rows again. The comparison now covers every row that the record lacks.

Below feature level 4 the log has no dates and a snapshot omits the entries, because 0.6.0 could not read them.
