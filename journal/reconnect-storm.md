# Reconnecting clients prolonged an outage without end

Found by a tester (a model) of 0.7.0. After a restart of 1,008 nodes, 1,904 Java clients failed over 99.99% of their requests until their load ended, while the nodes
were idle. One machine shows it too: 300 clients of 8 TLS nodes share a link of 3 Mbit/s, which is down for 10 s. 100 s later the link was still full, with over 220
connection attempts per second, and 6 to 28% of the queries failed.

**Cause.** Each address had its own backoff, of at most 0.2 s and without jitter, and the pings of unresponsive nodes bypassed the one budget that existed. The handshakes
filled the link, exceeded their timeouts, and began again.

## Fix

| Rule | Why |
|---|---|
| A process runs 16 handshakes at a time, and a client without connections goes first | They then start as fast as they complete. Any node can serve a client, so the first connection matters most. |
| A handshake holds its permit for at most 400 ms, and redials get at most 12 permits | Silent nodes must not delay the connections to healthy ones |
| After a failure, an address waits for its turn: 25 per second in the process, and 8 more for each success | The backoff grows with the number of failing addresses, and shrinks exponentially once they answer |
| From 32 peers on, every ping that would open a connection takes one of the client's 25 tokens per second | A client that has found 1,000 nodes down would otherwise reconnect to all of them at once |

Rejected on paper: a longer backoff per address, which delays every small cluster and still grows with clients times nodes; and a count of failing addresses, which needs
to know when a client has stopped using one.

## Result

One run of that script, on four shared cores: 70 attempts per second for 35 s, which is what the link carries, and then none. Of 120 queries per second, 34 of those that
began as the link returned failed, 4 of those 10 s later, 1 after 15 s, and none after 18 s. It has not run on 1,000 nodes.

**Cost.** With many dead addresses, a node that returns is dialed later: after up to 40 ms for each of them and each transport of the process. The simulator has its own transport, and so covers only the last rule.

**Test.** `DialBudgetTest`.
