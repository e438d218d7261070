# Open: the memory limits of a node add up to twice its heap

- **Found by:** a model tester, on three nodes with 256 MiB heaps at dimension 512. Short-lived clients filled the sessions, 36 threads sent overwrites
  and search batches with `k` = 10,000, and one disk stalled.
- **Symptom:** a node with a working disk ended with `OutOfMemoryError`.
- **Cause:** each [holder](request-memory.md) has a limit, but their sum is over 2*H* for a heap *H* of up to 1 GiB, and exceeds *H* up to about 4 GiB.
- **Test:** `NodeTuningTest.limitsThatFollowTheWriteMemoryFitTheHeapTogether`, expected to fail.

A first attempt, one shared budget, is recorded in [request-memory.md](request-memory.md).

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
