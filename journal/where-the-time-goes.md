# Where the time goes on 1,000 nodes

One machine has neither 1,000 peers per node nor 2,000 clients, so three questions needed many machines.

| Question | Answer |
|---|---|
| A query costs 75 to 200 us of CPU time on one machine, and milliseconds on 1,000 nodes. Why? | It takes 8 to 11 packets instead of sharing them, and each finds cold caches. The scan is 4 to 12%. |
| What lowers the price of a message on separate machines? | Nothing that was tried, by more than a tenth |
| Do 1,000 node cores serve 250,000 queries/s? | They answer 99 to 99.7% of them, and are 40% idle. The p99 is seconds. |

## Method

The data are 50 million `drives` points in about 610 cells, with TLS and 2,000 clients. The load is `hotspot-sequence` in phases of 40 s, with 580 writes/s and 5,000 more in a hotspot. In the last phase 1% of the nodes are killed,
and restarted after 20 s. Each virtual machine has 8 cores and is one zone. **The hosts are shared, and the network is a tunnel that runs on the same cores.** Processors differ by up to a factor of two. Each row is one run.

| Run | Commit, seed | Nodes | Generator machines |
|---|---|---|---|
| Before | 758deaee, 2701 | 1,008 of half a core, on 63 machines | 15 |
| After | 0768b483, 2703 | 1,000 of one core, on 125 machines | 50 |

The two differ in size and rate, so they do not compare the builds. A patched `Session` counted messages, for 0.5% of the CPU time. `perf` counted system calls on four machines, and async-profiler sampled 48 and 32 nodes.

## The table

Latencies are p50, p99 in ms. The node machines' time is in percent: user, system, steal, waiting for the disk, idle. A node's CPU time excludes the tunnel and steal.

| Run, queries/s | Phase | Queries | Writes | TCP echo | Failed queries; writes | Node machines | Nodes' CPU per query, ms | Messages per query |
|---|---|---|---|---|---|---|---|---|
| Before, 45,000 | Uniform | 10, 143 | 75, 590 | 2.7, 33 | 0; 0 | 25, 19, 9, 1, 47 | 3.5 | 11.5 |
| | Ramp | 16, 418 | 86, 1,004 | 2.9, 44 | 0; 0 | 32, 22, 8, 2, 37 | 4.5 | |
| | Jump | 27, 3,047 | 82, 1,212 | 3.1, 52 | 1; 0 | 35, 23, 8, 3, 31 | 4.8 | 13.3 |
| | Kills | 23, timeout | 71, timeout | 3.2, 44 | 37,713; 4,054 | 32, 23, 9, 3, 33 | 4.5 | |
| After, 100,000 | Uniform, no writes, 20 s | 12, 169 | | 3.4, 79 | 0 | 15, 16, 15, 0, 53 | 1.9 | 9.3 |
| After, 150,000 | The same | 15, 262 | | 4.0, 88 | 0 | | | |
| After, 200,000 | The same | 17, 483 | | 5.2, 121 | 19 | 18, 21, 15, 0, 46 | 1.2 | 8.9 |
| After, 250,000 | The same | 22, 2,949 | | 6.4, 162 | 10,951 | 22, 23, 14, 0, 41 | 1.1 | 8.9 |
| | Uniform | 19, 3,293 | 127, 5,931 | 5.5, 166 | 52,248; 127 | 21, 23, 14, 0, 42 | 1.0 | 9.0 |
| | Ramp | 28, 5,243 | 125, 2,900 | 5.1, 131 | 31,481; 277 | 24, 24, 11, 1, 40 | 1.2 | |
| | Jump | 35, timeout | 104, 3,801 | 4.9, 107 | 105,238; 634 | 26, 24, 10, 2, 37 | 1.3 | 8.3 |
| | Kills | 30, 4,784 | 89, 4,489 | 4.8, 134 | 51,466; 726 | 24, 24, 12, 2, 38 | 1.2 | |

A phase at 250,000 queries/s has 10 million queries. No write was lost in either run. Of the checked answers, 0 of 6,822 were wrong before, and 0 of 8,972 after.
In steps of 7.5 s without writes, the first cluster failed 4 queries at 80,000 per second. At 130,000 it failed 3%, with saturated generators.

## The limit

A uniform query reads 2.4 cells. At 250,000 queries/s it takes:

| | Measured | Least | How the least is counted |
|---|---|---|---|
| Messages | 9.0: 2 with the client, 1.8 for further scans, 3.6 for probes, 0.8 pings, 0.5 cache pulls | 7.7 | 1.9 scanning nodes, each with a request, a probe and their replies |
| System calls; context switches | 21; 4.9 | About 20 | A send and a receive per packet, and a poll per wake-up |
| CPU time of the nodes | 1,040 us | About 400 us | The scan's 120 us, and the 35 us per message that a warm process needs [on loopback](write-ticks.md#roofline) |
| The tunnel; the kernel's other work; steal | 330; 380; 540 us | 0 | They belong to the test network and its hosts. |
| Median latency | 19 ms | 11 to 22 ms | Two to four round trips of the echo |

So the nodes are at 2.6 times their limit, and need 260 of their 1,000 cores. At 580 writes/s no two writes share a packet, and each takes 38 Raft messages. At 5,580 per second each takes 14.

| Share of the nodes' CPU time, uniform load | Before | After |
|---|---|---|
| Polls, reads, sends, TLS and Netty | 38% | 43% |
| Decoding | 4% | 4% |
| Scans | 4% | 12% |
| The compilers | 11% | 6% |
| [Checks of host names](stale-name-pins-wrong-node.md) | 9% | 1% |
| The rest: routing, confirmation, encoding, writes and periodic work, in parts of a few percent | 34% | 34% |

## The long tail

Half of the node machines lost up to 7% of their time to steal, 90% up to 37%, and the worst 63%. At the median, the 90th percentile and the maximum, a node used 0.26, 0.34 and 0.46 cores. So the last ones were last because of a slower machine, not more work.

- **Five of the 50 generator machines had 99.9% of the failures** of the uniform phase and the ramp, and 90% of those after the kills. They lost 27 to 59% of their time to steal. The other 45 had a p99 of about 530 ms in the uniform phase.
  Such a client [fed its own congestion](congested-client.md). In the first run one machine lost 51,000 of its 53,000 sockets that way. The fix did not end these failures.
- **The jump fails about 60,000 queries on all generators alike,** in its first 7 s. Its ten or so cells need hundreds of caches, which must be copied first. At 45,000 queries/s the same wait was 6 s, and failed none.
- In the first run, the kills took two voters of one cell, which failed 140 queries per second until they were back. That is the promised behavior.

The machines mostly waited, for each other's stalls. A query needs four nodes, and 40 to 90 of them counted as slow at any time. **A p99 of 25 ms cannot be shown on this network, whose echo has one of over 100 ms.**

## What was tried

On 128 one-core machines, with 20 million points, 256 clients and 32,000 queries/s. Groups of 16 nodes ran different variants at once, in the second minute after a restart. An entry is the group's median CPU time per message, relative to
the same machines in an earlier run, and then to a control group. Equal groups differed by 3%, and a group's quartiles by about 17%.

| Variant | Two runs | Decision |
|---|---|---|
| Without the two changes below | 0.97; 1.02 | |
| One check of host names per process | In the row above | **Kept.** Its gain grows with the sessions per process. |
| Timers that are cancelled when their calls end, and a sleep that a cancelled timer does not end | In the row above. 0.4 fewer timers per query, but at most 3% fewer sleeps. | Dropped |
| Netty's pooled allocator; compact object headers; both | 0.94; 0.95; 0.96 | Dropped, see below |
| Compile thresholds at a fifth; at a twentieth; at a fifth with both of the above | 0.88, 0.92; 0.91; 0.98 | Dropped. It only shortens the warm-up. |
| The JVM's default inlining; less than today's | 1.23; 1.10 | Dropped |
| The JDK's TLS instead of BoringSSL | 0.99 | No change |
| At most one poll per 2 ms | 1.05 | Dropped |

On 16 nodes of one machine, at 45,000 queries/s, the three JVM options together took 273, 260 and 265 us per query, against 271, 274 and 271. They gained nothing at higher rates.
In the same six runs, a loop that waits between polls traded latency for CPU time:

| Least time between polls | us per query | p50, ms | p99, ms |
|---|---|---|---|
| **None** | 260 to 274 | 1.8 to 2.1 | 7 to 8 |
| 0.5 ms | 214 to 250 | 2.1 to 3.0 | 7 to 9 |
| 1 ms | 191 to 228 | 2.8 to 3.8 | 9 to 11 |
| 2 ms | 170 to 206 | 4.7 to 5.6 | 13 to 15 |
| None, but probes wait for their tick at any load | 239 to 261 | 1.8 to 2.0 | 7 to 11 |

The first row always ran first, which may overstate it by 5%. Even 2 ms does not halve the cost. It saves only time that would be idle, since a saturated loop never waits, and it would slow every caller that waits for each answer. It was not kept.

**Together, the kept changes gain nothing measurable there.** In alternating runs on those machines (seed 2704), 0.7.0 took 1,104, 1,008 and 1,037 us per query, and 0768b483 took 1,037, 997 and 1,020, at 5.8 to 6.0 messages.
The goal of half is missed. The script ended the generators before they wrote their records, so those six runs have no latencies and no checked answers.

## What stands in the way

| Obstacle | Evidence | Next step |
|---|---|---|
| Each scan needs a probe | 40% of the messages | Send the request through the probed voter, which adds its answer: three packets instead of four. Replies would come from another node than the one that was asked, which changes `Rpc`. |
| A message costs three times as much when nothing is cached | The profile is flat: no Java method has over 3% | Fewer, busier nodes. At 100,000 queries/s a query cost 1.9 ms, and at 250,000 it cost 1.1. |
| Stalls shrink the credit windows, and with them the batches | In an overload on 16 nodes, six runs answered 122,000 to 191,000 queries/s, the most on the quietest host. On nine nodes of a contended host, windows for 2.5 times the delay took 173, 146 and 130 us per query, against 390, 151 and 193. | One client's larger windows would starve the others, so the node must raise its target. That conflicts with the latency in an overload. |
| A small overload keeps its queries in order | It [fails none](hot-tail-latency.md#the-clients-order), but their p99 is seconds | Refusing at once would meet a p99 of 100 ms, and fail queries in every hotspot's first second. |
| Every copy of a hot cell builds its own segments | [The cost of a write in a burst](write-bursts.md) | |
