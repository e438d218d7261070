# Fault tests of real processes

**Problem.** Only the simulator met partitions and disk faults. It has no sockets, threads, JIT or files, and at first it
accepted any error while a fault lasted.

## Design

| Question | Choice | Alternatives |
|---|---|---|
| Which node opened a proxied connection? | Each node resolves `localhost` to a loopback address of its own, through `jdk.net.hosts.file`. | Packet filters and namespaces need privileges. A hook in the transport would test other code than production runs. |
| A full disk | `prlimit --fsize=0` on the running process | A small file system needs privileges. Real `ENOSPC` was tested on separate machines. |
| Unknown writes | A later acknowledged write of the same client fences one. | Left open forever, the thousands in an hour make most contended ids unconstrained. Retiring their ids would leave delayed retries untested. |
| Promise 5 | No error while at most one node is impaired | Judging each group needs the true placement at each instant, which a client cannot record. `LostMajorityIT` does that on a stable cluster. |
| Clock skew | Each history is checked on its own clock, and only the others' writes are widened. | Widening everything hides stale reads between the clients of one recorder. |
| Format | JSON Lines, about 670 bytes per event | The record codec is smaller, but other programs could not write it. |

Checking 670,000 events of three recorders took 37 s on 4 cores. With the wait for lease holders removed from the
server, 25 s of `isolate` faults on three nodes gave 16 violations of promise 2.

## What it found

No run has shown a lost write or a wrong answer, even on commits in which the simulator later found rare ones. All findings concern promise 5, with one node impaired.

| Fault | Cause | Change |
|---|---|---|
| `partial_partition` | A shard leader could not reach a cell leader that kept its majority, and refused writes while the link was cut. | Another node relays the request. |
| `one_way` | A leader that receives nothing steps down after 1.2 s. Its followers then waited another timeout, and reads gave up after 1.5 s. | A ping from the own leader ends the wait; reads wait 2.5 s. |
| Any cut link | A coordinator that was cut off returned a partial result although all cells were healthy. | The client asks a second node. |
| `partial_partition` | One failed probe refused writes for 3.5 s, even if the cell was back. | A refusal also needs the current probe to be 300 ms overdue. |
| Restart at 70% load | The cold node reported no load, attracted its full share and shed it: 1,855 errors in one of six restarts. | A node starts slowly. |

**What failed.** The first relay went only through a voter, and only if that voter had heard from the leader within 250 ms.
Retries came round less often than that, and some senders reach no voter that knows the leader: 46 requests still failed
in 400 s of cut links. Guessing from logs was slow. The same fault as a simulator scenario, `CUT_LINKS`, failed 21 of 500
seeds; relaying through any node, together with the second opinion on partial results, left 3 of 2,100, which were then
fixed [there](simulation.md).

The first recovery check was too lenient. The status omits a replaced voter, so a group of five with four live voters looked
healthy, and the next fault began too early.

## Failover at 70% load

Nine machines with one core per node, 2 million `blobs`, 14,168 queries/s and 580 writes/s. Each run has three faults of 6 s.

| Commit | Fault | Slowest read (ms) | Slowest write (ms) | Errors |
|---|---|---|---|---|
| 452f3d1 | Kill and restart | 141; over 1,300 | 1,933; 1,335 | 0; 1,855 |
| 452f3d1 | Pause | 198; 138 | 2,130; 1,638 | 0; 0 |
| c39877b | Kill and restart | over 600; 77 | 1,638; 2,130 | 6; 0 |
| c39877b | Pause | 54; 66 | 1,253; 1,221 | 0; 0 |

Between the two commits, unanswered lease renewals stopped prolonging a new leader's wait. All slow reads and errors came
seconds after a restart, not after the kill; both commits precede the slow start. The write of 2,130 ms equals two lease
lifetimes, which suggests a move that waited for one slow holder in both of its cells. That was not confirmed.

### Five one-core nodes on a saturated machine

1 million `blobs` and 580 writes/s. Other jobs kept the machine's load average between 30 and 55 on 32 vCPUs, and each row is
another cluster, so the rows cannot be compared. At 10,000 queries/s the query p99 was 25 to 135 ms before the fault.

| Commit | Queries/s | Fault | Slowest write (ms) | Shed queries |
|---|---|---|---|---|
| 2e909f5 and 30e1b61 | 9,000 | Pause | 1,139 | 0 |
| | | Kill and restart | 1,237; 1,212 | 0; 0 |
| 2d666b7 | 10,000 | Pause | 1,696; 1,180; 1,081 | 787; 0; 0 |
| | | Kill | 1,122 | 0 |
| | | Kill and restart | 1,262; 1,221; 2,703 | 0; 0; 20,723 |
| d641ae6 | 10,000 | Kill and restart | 1,425; 3,162; 1,106; 1,909; 1,597 | 10,255; 3,695; 0; 3,050; 1,129 |

In the last row the four other cores were 90% to 99% busy from the kill on. Each of the four failed runs shed for one to three
seconds 17 to 21 s after the kill, and one also 8 s after it. The logs of two runs show what happens then: the node, which needed
10 s to start, is declared up, the planner has just ordered repairs, because the node was down for 15 s, and it begins to transfer
leaderships. Which of these causes the overload was not isolated. The slow start adds at most 10 ms to the node's load, which is no
more than its busy peers report, so it probably does not keep queries away. Nothing was changed.

## Earlier local runs

| Run | Commit | Faults | Acknowledged writes | Exact searches | Violations |
|---|---|---|---|---|---|
| `--duration 3600` | 5dba492 | 391 | 373,217 | 538,407 | 2 [refused writes](refused-writes.md) |
| `--duration 840` | 4c9241c | 82 | 94,682 | 128,785 | 0 |
| `--duration 780 --no-leases` | 4c9241c | 79 | 90,844 | 123,044 | 0 |

## A missing segment file

After 31 minutes of `--no-leases --seed 305801985` at 958a18d, a restarted node exited at every start, because a recovered checkpoint named a
segment file that did not exist. Promises 1 to 4 held. The kind of the preceding fault was not kept. A torn WAL would explain it: the fault
destroys synced bytes, so it can remove a checkpoint whose predecessor's files are already deleted. A premature deletion is not ruled out.
A missing file now counts as corrupt, so the replica is dropped and copied again.

A later review of every path that deletes a segment found two causes. The logs of that run are gone, so which one it met is not proven.

| Cause | Evidence | Change |
|---|---|---|
| The `torn_wal` fault removes up to 4 KiB of synced bytes. If they hold a checkpoint, the one before it comes back, and its files are deleted. | `SegmentRetentionTest` reproduces the symptom this way. With `--churn` checkpoints are frequent, so this is the likely cause. | None: the disk has lost synced data, and dropping the replica is right. |
| The scrubber can hold the last reference to a merged segment. Its thread then read the checkpoints' reference counts, a hash map of the event loop. A read during a change can miss the key and delete the file early. | From reading; the window is microseconds. | Workers only queue the file id, and the event loop decides. |

The same test cuts the power before every disk operation of 300 random steps, and finds no checkpoint without its files.

On 758aeb60 the seed ran for 34 minutes: 224 faults, ten of them `torn_wal`, 210,006 acknowledged writes and 289,194 exact searches. No node
exited, no round needed aid, and promises 1 to 4 held. Ten writes were refused, [for another reason](deposed-leader-holds-probe.md).

## Nine machines under the restart rule

At 58bb585, nine machines with `--churn` and TLS took 29 faults in 9 minutes: 14 power losses of one node, 6 of all nodes, 7 partitions
(5 of them one-way) and 2 pauses. Power loss dropped unsynced writes. Two recorders saw 159,199 acknowledged writes and 211,367 exact searches
through 136 splits, 126 merges and 346 moves, with no violation of promises 1 to 4. The cluster ended healthy without aid. The faults were not
given to the checker, so promise 5 was not judged.

## Nine machines with release 0.5.0

Two runs of 5364bc78 with `--churn` and TLS, on five machines of two cores and four of one. Power loss dropped unsynced writes, which tests the padded WAL.

| Run | Power losses: one node, all nodes | Partitions, pauses | Acknowledged writes | Exact searches | Splits, merges |
|---|---|---|---|---|---|
| One cell, 7 minutes | 8, 2 | 7, 4 | 160,366 | 220,837 | 0, 0 |
| Cells of 1,000 points, 5 minutes | 4, 2 | 3, 0 | 94,714 | 121,936 | 65, 51 |

Neither violated promises 1 to 4, and both ended healthy without aid. The time at which full redundancy returned was not recorded, so the checker was
told that a power loss ends 12 s after the restart. **With that it counted 1,300 and 133 errors against promise 5**, all after a power loss of all nodes:

- In the first run, another fault began before the cluster had recovered, and groups waited for that node, as the restart rule says. With each outage
  extended to the end of that fault, the count is 0.
- In the second, the one-core nodes began to listen only after 11 to 12 s, and requests failed for 7 s more, first with `OVERLOADED`. With 14 s instead of 12, the count is 0.

Both corrections were made after the results were known. No error was counted during any other fault of one node.
