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
