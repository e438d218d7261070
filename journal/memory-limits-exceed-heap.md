# The memory limits of a node added up to twice its heap

- **Found by:** a model tester, on three nodes with 256 MiB heaps at dimension 512. Short-lived clients filled the sessions, 36 threads sent overwrites
  and search batches with `k` = 10,000, and one disk stalled.
- **Symptom:** a node with a working disk ended with `OutOfMemoryError`.
- **Cause:** each [holder](request-memory.md) had a limit, but their sum was over 2*H* for a heap *H* of up to 1 GiB, and exceeded *H* up to about 4 GiB.
- **Tests:** `NodeMemoryTest`, `NodeMemoryUseTest`. They replace an expected failure that only added up the limits.

A first attempt, one shared budget, is recorded in [request-memory.md](request-memory.md).

## Fix: one budget with priorities

Each limit is now the share of an account in `NodeMemory`, and an account grows only while the total is below the ceiling of its priority; `docs/architecture.md` has the table.
The shares keep their sizes, so one kind of load gets what it got before. That was the fault of the reverted attempt below.

- Work passes from lower ceilings to higher ones: an HTTP request, its decoded write, its state, its replication. So admitted work finds room, and clients cannot take that of Raft.
- Replicated state cannot be refused, so it is measured, and displaces requests. A sixteenth of each request share stays available, so that a full node still answers.
- State that only saves work shrinks to a quarter, but only while the total refuses requests. The first attempt shrank it permanently.
- The limit of queries per core, that of 256 open pages, and the separate budgets of loaded codes and fragments are gone.

**Result.** Three nodes on four cores, at dimension 512, got all of this for 45 s while one was paused for 15 s: 12 writers with short-lived clients, batches with `k` = 10,000 and with payloads,
gets of 8,000 ids, scrolls, counts and batches with 100,000 keywords, and searches on a new field. One run each:

| Heap | Nodes lost | Most heap after a full collection | Full collections on the busiest node |
|---|---|---|---|
| 256 MiB | 0 | 146 MiB | 37 |
| 512 MiB | 0 | 164 MiB | 12 |
| 1 GiB | 0 | 209 MiB | 2 |
| 4 GiB | 0 | None ran | 0 |

Each kind of request succeeded 10 s later. **Release 0.7.0 also survived this load at 512 MiB**, with 183 MiB and 14 full collections, so it shows that the budget does not deadlock, and does not reproduce the first failure.
During the load, requests with the large filter nearly always got 429, on both releases.

**Cost.** None was measurable on queries: beside each other, 0.7.0 and this build took 26.0 and 26.0 us of CPU time per plain query, and 34.0 and 34.5 with a filter. Three earlier pairs of runs, one after the other
on a busy machine, had put this build 5 to 18% and 8 to 27% behind. A default Python upsert of 1,000,000 x 128 succeeded with 512 MiB, and six writes of the largest size with 1 GiB.
A large request can be refused once, until the logs and caches have shrunk.

**Not charged.** Segment builds, the cluster map, the planner's samples, a backup's chunk of each layer, and the scratch arrays of running scans. They share the last quarter of the heap with the collector.

## Reverted attempt: smaller fixed shares

Commit f6337891 reduced the sum to 0.90*H* from 1 to 2 GiB, 0.95*H* at 256 MiB, and less above 2 GiB. It changed no cap.

| Limit | Today | Attempt | Reached its cap at |
|---|---|---|---|
| `writeMemoryBytes`: intents, buffers, retained and unsent entries, pending WAL records, snapshots, query samples | *H*/8 | *H*/32 | 8 GiB |
| Sessions | *H*/4 | *H*/8 | 4 GiB |
| HTTP requests | *H*/2 | *H*/4 | 2 GiB |
| Decoded writes | 3*H*/16 | 3*H*/32 | No cap |

Without it, one of two runs lost a node, and the six nodes held 211 to 250 MiB after a full collection. With it, none of four runs did, and no
node held over 149 MiB. The runs' batch sizes varied. The machine was overloaded, and on neither build was an upsert of that phase fully acknowledged.
The sum left out the JVM's own objects, row indexes, the cluster map, running scans, checkpoints, messages that exceed a frame, and G1's rounding of large arrays.

It was reverted because a model tester found three regressions. They occur in plain use, whereas the bug needs several overloads together.

| Case | Today | Attempt |
|---|---|---|
| 512 MiB heaps, a cell of 100,000 x 256, 3,000 overwrites/s; a node returns after 15 s over 200 Mbit/s | Ready after 33 s | Copies the cell every 7 s; not ready after 90 s |
| 512 MiB heap, one default Python upsert of 1,000,000 x 128 | Succeeds in 60 s | `TOO_LARGE` for 410,176 ids after 43 s |
| 256 MiB heap, upgrade from 0.5.0 after 1,900 short-lived clients | Writes succeed | Writes are refused, also those of established clients |

The [refused writes](inherited-sessions-block-writes.md) also occur with today's limits, at other sizes, and must be fixed
before the shares can shrink. The [snapshot loop](snapshot-loop-under-writes.md) and the [Python upsert](python-streams-starve.md) are fixed.
