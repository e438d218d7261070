# Query loops

## Problem

One event loop did a node's TLS, codecs, routing, coordination, Raft and apply. A node with 8 cores and 48 clients on another machine
answered at most 65,000 `drives` queries/s and 48,000 of `towns`. Its loop used 0.8 to 0.9 cores while 3 cores were idle. With 4 clients,
whose messages share system calls, it reached 82,000.

## Options

| Option | Verdict |
|---|---|
| I/O loops for sockets, TLS and codecs, and routing on the workers | The owner would keep an estimated 7 us per query and four hand-offs, which about fills it at 8 cores. Reasoned, not built. |
| Several owner loops, each with some groups | They would share the WAL, the map and the handoffs, and every query of two cells would cross threads. Reasoned, not built. |
| **One query loop per core, reading published views** | Chosen. A cheap query touches no other thread, and the owner uses 0.1 to 0.2 cores. |

## Design

A query loop is a second instance of the query path: RPC, map copy, coordinator, scan scheduler and admission, as on a one-core node.
Only its `LocalScanner` differs. The loops own all inbound connections, and hand every other request to the owner's RPC layer.
A node whose `--cpu-capacity` is below 2 has no query loops.

- **Reads stay linearizable.** A write is acknowledged only after every lease holder has reported it as applied. The owner publishes a
  replica's view, and then its lease expiry, in each turn that changes the replica. Its messages leave only at the end of a turn. So a
  view under a valid lease has every acknowledged write, even while the owner thread is stalled.
- **The owner serves what the loops cannot:** cells without a lease, and so all of `--no-leases`; cells on other nodes; and cells whose
  scans take over 160 us, which gain more from one shared queue.
- **The bottleneck is visible.** Each loop admits by its own delay. The owner's replies and write admission use the higher of its load and
  the loops' mean. A load report prices the loops' messages per core, and the owner's as serial work. A loop stops reading clients while
  the owner lags by 50 ms.
- **The cost** is a map per loop (42 MB at 60,000 cells; the facts are shared), and a connection per loop to each peer that it asks.

One third of the simulator's seeds have three loops per node, and pause the owner alone at times. It caught a view that ignores the
lease expiry after 20 seeds, and one that is published only every 50 ms after 2. Its turns are atomic, so races within a turn are left to real
threads: 7 minutes of `chaos` on nodes with three loops had 52 faults, 68,000 exact searches and no violation.

## Three nodes of 8 cores against 24 of one core

Three server and three generator VMs with 8 vCPUs each, TLS, 48 clients, 1 million points, 580 writes/s, at ecfba7f. The rate rose in
steps of 5 s, by 20,000 from 80,000 (`drives`) or by 15,000 from 50,000 (`towns`). Three alternating runs, in thousands of queries/s:

| Data | Nodes | Highest step with p99 <= 25 ms | Most answers in a step |
|---|---|---|---|
| `drives` | 3 of 8 cores | 120, 120, 140 | 190, 190, 193 |
| `drives` | 24 of one core | none, none, 80 | 168, 151, 162 |
| `towns` | 3 of 8 cores | 50, 65, 50 | 130, 132, 131 |
| `towns` | 24 of one core | none, none, 50 | 100, 97, 117 |

No checked answer was wrong. The network tunnel took about 1.5 cores of each VM. The warm-up of 40 s favors large nodes: eight JVMs
still spent 0.3 to 1 core per VM on compilation, and one JVM 0.1. On `towns`, a quarter of the scan time was in the owner's queue.

## Variants

One node of 8 cores, 48 clients, single runs on hosts whose speed varied by 20% between runs.

| Data | Variant | p99 in ms at 55,000, 70,000 and 85,000 queries/s |
|---|---|---|
| `drives` | A loop with 8 more queries than another passes new ones on (the default) | 11, 21, 25 |
| `drives` | A query stays on the loop that read it | 16, 102, timeouts |
| `drives` | A query goes to a loop chosen by its home cell, for the caches and shared passes | 30, 165, 2,179 |

| Data | Variant | p99 in ms at 11,000, 14,000 and 17,000 queries/s |
|---|---|---|
| `blobs` | All scans in the owner's queue (the default for scans of this length) | 23, 26, 29 |
| `blobs` | All scans on the query loops | 27, 112, timeouts |
| `blobs` | Release 0.4.0 | 117, 41, 73 |

With 4 clients the gain on `drives` is small: both 0.4.0 and the loops held 80,000 queries/s, and they saturated at 82,000 and 102,000.
The loops then took 69 us per query against 49, probably because eight queues share fewer passes than one.

Four nodes of 2 cores answered at most 51,000 `drives` queries/s with query loops and 48,000 without; p99 at 40,000 was 36 and 119 ms.
