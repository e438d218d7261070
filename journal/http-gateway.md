# The HTTP gateway and the Python client

## Problem
HTTP callers need the same promises as the Java client, at no less than half its batch rate, and must not be able to exhaust
a node that may have one core.

## Design
The gateway forwards through an ordinary routing client on threads of its own. The alternative, calling the coordinator on the
node's event loop, saves a loopback hop, but repeats the retry and outcome logic and puts JSON parsing on the thread that runs
Raft. It was not built.

## What the gateway costs
The gateway ran alone on one core of a busy AMD EPYC machine, in front of a backend that returns 20 fixed neighbors at once. So
these figures bound the gateway; they exclude the routing client and the scan. Queries have 64 components of up to 17 digits.
The load came from a second core. Each figure is one run.

| Path | Queries/s, in successive rounds | Load |
|---|---|---|
| Single, JSON | 1,700; 7,100; 8,400; 9,400; 15,800; 22,200; 23,400 (4 s each) | `wrk`, 32 connections |
| Batch of 256, JSON | 35,000; 51,000; 52,000; 68,000 (3 s each) | `tools/http_throughput.py` |
| Batch of 256, binary | 155,000; 358,000; 721,000; 816,000 (3 s each) | the same |
| Python client, 100,000 queries | 97,000; 113,000; 101,000 | binary batches |

In the last rounds a query cost about 43 us alone, 15 us in a JSON batch and 1.2 us in a binary batch. The early rounds are slow
probably because the JIT compiler shares the one core; that was not profiled. The Python client sent one million points in
1.2, 0.7 and 0.6 s. A JSON upsert of 10,000 points with 1,024 dimensions (212 MB) took 4.7 s on a cold JVM.

## End to end
On a one-core node with 200,000 `drives` points, a search cost 42 us of CPU from the
Java client, 65 us in a binary batch, 82 us in a JSON batch and 143 us alone. By thread, in other runs, JSON took 13-15 us per
search, the gateway's routing client 8-12 us in a batch and 16-23 us alone, and the HTTP I/O thread 53-63 us alone, over a third
of it in the kernel. Two changes aimed at single searches, the largest gap. Neither was kept at first.

| Change | Result |
|---|---|
| HTTP and the routing client on one epoll event loop, which saves two thread changes; a plain buffer for small bodies | 76 us on that thread, against 68-81 us on the two before. One run, which ended early: the plain buffer was released twice. |
| One I/O thread per two cores | 31,800 searches/s (31,100-32,200) against 32,600 (31,900-32,900), and 244 us of CPU against 221 us; 3 nodes of 4 cores, 3 alternating runs. The generators were the limit; see below. The TLS figures below come from this build. |

The one-core figures predate the removal of the launcher's `dontinline` rules for the server's classes. Not tried: starting the
searches of a JSON batch while the rest is parsed. A connection now waits for parsing, searching and encoding in turn.

## Single searches
Single searches seemed to reach 18% of the Java client's rate on 3 nodes of 4 cores. That run had 144 searches in flight against
2,304, and each generator parsed responses with `http.client`. With equal concurrency and a minimal parser, the unchanged node
reached 39% on 2 cores. The setups differ, so the two shares are not strictly comparable.

To isolate the gateway, a 2-core node held 100 points and `wrk` sent one query on 256 connections. All other cores were busy. The
I/O thread took 47-63 us per search and was saturated, while the routing client took 9-14 us. About 40% of the I/O thread was in
the kernel, 17% parsed JSON and 8% wrote it.

| Change, each by itself | Result | Kept |
|---|---|---|
| One I/O thread per core, up to 6 | 21,000, 18,400 and 23,100 searches/s against 16,500, 15,800 and 17,400, in alternating runs. Both cores are then busy. Larger nodes were not measured. | Yes |
| Jackson's float parser without its Java 23 variant | Parsing a query takes 8-11 us against 15-19 us (3 alternating runs on one thread). That variant wraps each number in a `MemorySegment`, which the node's inlining limits leave as an allocation; with the JVM's default limits it takes 10 us. | Yes |
| Netty's leak detection off | About 1.5% of the profile, and no measurable change | No |
| The JVM's default inlining limits | 47-51 us on the I/O thread, but 28 us of compilation per search after 12 s; one run | No |

With 1 million points on 2 cores the scans fill both cores, and neither kept change shows above the noise of 15%. A single
search remains bound by its own read and write system calls, and by fewer queries per scan pass.

Release 0.7.0 was measured against the aim of twice the cost of a Java client's search: one one-core node on a busy machine, 400,000 `towns` points, 47 s of warm-up, one run.
It met the aim without a change. Most of the earlier 1.0 to 1.8 ms was probably the cost of a cold, nearly idle node, which any client pays.

| Node CPU per search, us | 500 searches/s | 2,500 searches/s | Saturated |
|---|---|---|---|
| Java client | 424 | 204 | 101 |
| HTTP single, JSON | 757 | 380 | 173 |

## Throughput in 0.3.0
These runs precede the adaptive batch window and the credits.

Searches for 20 neighbors in 1 million `drives` points of 64 dimensions, without writes, on one node with 2 cores. The load is
closed-loop, with 512 searches in flight on every path. JSON components have up to 17 digits. Each figure is the median and range
of 3 runs on a 32-vCPU AMD EPYC virtual machine whose other cores were all busy.

```sh
bin/coppice workload drives drives-1m --count 1000000 --seed 7 --duration 10
bin/coppice cluster start --data-dir data --nodes 1 --cores-per-node 2
bin/coppice import drives-1m/base.npy
taskset -c 2 python3 tools/http_throughput.py http://127.0.0.1:7401 drives-1m/p0_queries.npy \
  --processes 2 --duration 1.5 --warm-up-rounds 3 --rounds 5
```

| Path | Thousand searches/s | Share of the Java client | Node CPU per search, us |
|---|---|---|---|
| Java client | 24.9 (23.1-25.3) | | 74 |
| HTTP batch, binary (the Python client) | 19.7 (17.3-20.5) | 79% | 85 |
| HTTP batch, JSON | 14.0 (13.4-16.1) | 56% | 113 |
| HTTP single | 10.5 (10.5-11.0) | 42% | 187 |
| Java client, by id | 22.8 (20.4-25.4) | | 73 |
| HTTP batch, by id | 15.3 (14.8-16.1) | 67% | 106 |
| HTTP single, by id | 10.0 (9.9-10.3) | 44% | 193 |

A single search shares its system calls with no other search, so send batches where throughput matters.

In the same benchmark on 3 nodes of 4 cores with `--processes 9`, TLS changes search throughput by -3% for the
Java client and 0 to +2% for HTTP batches, and slows `coppice import` by 14% (medians of 3 alternating pairs of runs). Single HTTP
searches on the 2-core node, with 512 handshakes per 1.5 s, are 20 to 37% slower. Reuse connections.

## Request memory
At first only bodies and batch results counted against the budget. Twelve clients that sent 27 MB of JSON zeros each ended a
node with a 512 MiB heap: two bytes of body became four of float32, and about eight copies of those until the acknowledgment.
With a 2 GiB heap the node survived, but writes and a concurrent search timed out. A request now also pays for its decoded form.
Under the same load at 512 MiB, and under 20 clients with 50 MB binary writes at 1 GiB, no concurrent search failed. Its p99 was
84 ms while all writes were refused, and 450-600 ms while large ones were stored, with node and clients on the same 2 cores.

## Decisions
- **A write that exceeds the request memory gets 413 with `Retry-After`, not 429.** A write that fails with 429 lists its
  unacknowledged ids, and a caller takes all others as acknowledged. An unread body has no known ids, so a 429 would claim that
  all of it was stored. For the same reason a node that is not ready parses a write before it refuses it.
- **Memory is charged as bytes arrive.** Charging `Content-Length` up front lets two idle connections take the whole budget.
- **A failed search fails only its batch entry.** Failing the batch would let one unavailable cell fail queries to healthy ones,
  and would make a retry repeat every search.
- **The Python client hashes each point id to one client id.** Giving each batch to any free client id is simpler, but sequences
  only order the writes of one client id: a timed-out write could then overwrite a later write of its point. A forked process
  gets new client ids, because the cluster would discard its writes as duplicates of its parent's.
