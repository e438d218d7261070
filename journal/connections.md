# Connections, hedges and retries in a large cluster

With 2,000 clients and 1,000 nodes, a client uses a given node once in several seconds. Three rules that worked on 8 nodes
failed there.

## TLS handshakes

On 104 one-core machines, the first hundred handshakes stalled nodes for more than 3 s, and they were declared down. The
JDK's TLS is Java code, which is interpreted at first. CPU time per connection, both ends on one core of a busy machine:

| Connections | JDK: server, client | BoringSSL: server, client |
|---|---|---|
| 2 to 101 | 8.4, 11.1 ms | 3.1, 5.0 ms |
| next 1,000 | 3.6, 5.0 ms | 2.1, 3.6 ms |
| next 3,000 | 2.5, 3.8 ms | 1.2, 2.0 ms |
| Heap and native memory of both ends | 16 + 7 KB | 9 + 14 KB |

BoringSSL (`netty-tcnative`) is now the default. Handshakes remain expensive, so `ReplicaSelector` avoids them: after its first
32 peers a process compares only connected replicas, and opens up to 25 connections per second in the background when those
are missing or loaded. Meanwhile a client sends through a connected node. That node is chosen by rendezvous hashing, because
random proxies would themselves need a connection to every node.

## Hedges and retries

A hedge was free when the peer had been silent for 9 ms. For a rarely used peer that is true of every slow request. Each
client could also keep 512 refused queries waiting for a retry. At 25,000 offered queries/s the 104 nodes then received
100,000 to 300,000 per second, and did not recover.

Now an answer earns 0.05 hedges and 0.1 retries, and the hedge delay follows the measured latency. An extra attempt is free
only with evidence that it adds no load: the peer has left 12 calls unanswered, or the next replica has just reported a short
queue. The same run then showed no collapse. The changes were not measured one by one.

## Queries that need every cell

On 1,001 nodes with 545 cells, two faults appeared at 250,000 queries/s:

| Fault | Cause | Change |
|---|---|---|
| Three nodes coordinated 136,000 scans/s, with a p99 of 6 s | The 0.1% of outlier queries need every cell, and share one home cell | After a probe of 4 cells, the node returns such a query to the client, which takes it to a random node |
| One hot cell brought 500 nodes down | A query whose home scan was refused had no radius, and went on to scan every cell | After a failure, only cells nearer than the failed one are scanned |

Forwarding the query from the home node was rejected: the client would hedge the slow request twice, and triple its cost.
Shedding the scans of wide queries first was rejected too. One overloaded cell would then fail all of them, after most of
their work.

## Restarts

A restarted node reported no load, received its full share before its code was compiled, and refused 1,855 queries in one of
six restarts at 70% load. It now adds a load that falls from 10 ms to 0 in 20 s.
