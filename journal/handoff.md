# Handoff

The protocol was decided by reasoning; its alternatives were not built. The sections after it are measured.

**Problem.** Leaves and their points must change owner under load, and either leader can fail at any step.

| Question | Choice | Alternative, and why not |
|---|---|---|
| First entry | The donor's `Begin`, then the recipient's `Stage` | With `Stage` first, as initially designed, a donor that knows nothing of the handoff might still begin it. With `Begin` first, a waiting recipient can ask the donor, whose log gives a final answer. |
| Data path | The donor's leader streams chunks through the recipient's log | Copying files from the least-loaded replica spares the leader and the WAL, but needs its own proof that a majority holds them. A committed chunk is that proof. |
| New leader, before `Seal` | Abort | Resuming needs a replicated cursor and change tail. The planner can just try again. |
| New leader, after `Seal` | Copy everything again | The donor retains the sealed points and they no longer change, so no progress has to be stored. |

An attempt includes the leader's term, so a newer leader's `Stage` replaces the staged data and older chunks are refused.

**Costs.** The donor's leader does the copying, every point passes through the recipient's WAL, and a leader change after
`Seal` leaves the moved leaves unavailable for a whole copy.

## Splits under heavy writes

24 one-core nodes on VMs, 20,000 writes/s into two cold cells with a maximum size of 10,000, and 2,000 queries/s.

| Version | Result |
|---|---|
| One chunk in flight; read replicas for any overloaded cell | 10 cells after 80 s; the largest peaked at 36 times the maximum; writes timed out. Two cells had 18 to 24 replicas, each of which repeated every write. |
| Four chunks in flight; no read replicas above twice the maximum (changed together) | The largest cell peaked at 10 times the maximum, and all were within it after 40 s. |

## Splitting a hot cell

5 million `blobs`, a hotspot with 40% of the queries and 5,000 writes/s. One run per row; the rows differ in machines and
in other changes too, so they show only which symptom went away.

| Version | At the split |
|---|---|
| Deferred until twice the maximum size, new cell without read replicas (7,000 queries/s, 10% hot) | 25 s of shedding |
| New cell with read replicas, staged points without codes | 2 s of shedding (5,000 queries/s, 10% hot) |
| Staged points indexed before the seal (14,000 queries/s) | 3 s of shedding |
| Replicas take turns at large merges, and none merges during a handoff (11,000 queries/s) | 3 s of shedding at one of three splits |
| Read replicas for 1.7 times the demand added ahead of the seal (11,000 queries/s) | No shedding; one-second p99 of up to 660 ms |

Timing each step showed two causes that had not been guessed. All replicas started the same 3 s merge in the same instant. That
merge also discarded the classification made at `Begin`, so applying `Seal` took 100 to 230 ms on every replica.

What remained was the pause between `Seal` and `Activate`, 0.3 to 0.9 s with two dozen lease holders, and the copies.

## The pause and its load

6 one-core nodes at 90% CPU on a shared, saturated machine; 500,000 `blobs`, 2,500 queries/s of which 80% are hot, 5,000 hot
writes/s; three splits per run, one run per version. A trace of every step on every replica showed:

| Finding | Change |
|---|---|
| A query whose home was the new cell got an empty reply during the pause. Without a radius it went on to scan other cells in full (from reading the code). | The new cell holds scans for up to 400 ms. |
| `Seal` took up to 54 ms per replica, for the rows written since `Begin`, or for all if the staggered classification had not run yet. Every replica holds a lease, so the slowest sets the pause. | Classification repeats every 250 ms, and the warm-up also waits for the donor's replicas. |
| Chunks of 512 KB stalled the recipient's event loops for 10 to 65 ms each. | Chunks of 128 KB, one per 20 ms while the donor is queried. |
| The recipient's voters indexed 11,000, then 38,000, then 56,000 rows while they arrived. | They index once, after the copy. |
| The donor scanned the moved rows as deleted ones until its slot for large merges, up to 10 s later. | Its replicas write the compacted segment before the seal. The demand factor of a split fell from 1.7 to 1.4. |
| The warm-up probed every unready replica every 20 ms: 2,000 calls/s for 40. | Three probes in flight. |
| An activation that followed a pipelined chunk was sent and committed twice. | `ACTIVATED` is always a final reply. |

| Version | From proposing `Seal` to the end | Worst one-second p99 | Failed requests | Write p99 in the two hot phases |
|---|---|---|---|---|
| Before | 726, 274 and 59 ms | 483 ms, and one second of shedding | 277 | 889 and 440 ms |
| All changes (not separated) | 235, 89 and 52 ms | 142 ms | 0 | 322 and 328 ms |

The small chunks first made copies slower where writes saturate the leader: it has about 30 turns per second and read one chunk
in each, so 683 chunks took 25 s. With 16 chunks per read, 586 took 13 s.

A cell of 4 times the maximum size now plans all its splits at once. With 20,000 writes/s into one cell of a maximum of 10,000, on 6 cold
nodes that this overloads, the last split was ordered 64 s after the first instead of 75 s (one run each). Queries fail throughout in both, because
the writes saturate the cell's voters. Slowing the writes down would need delays of seconds, and was not built.

Not built: founding the new cell on the donor's own replicas from the sealed points, as range stores do. It would copy nothing
for a hot cell. But the pause would include an election, a replica that skips the seal by a snapshot needs a second way to start,
and every split would be followed by three moves.

## Scans during the pause

Between `Seal` and `Activate` no cell served the moved leaves: 69 and 82 ms on 7 one-core nodes with 12,000 queries/s and 5,000 hot
writes/s, and those seconds had a p99 of 71 and 42 ms. With read replicas the pause is two commits that each wait for every lease holder, so
tuning cannot bring it under 25 ms.

Frozen data can be served by both cells. The donor now only stops writes (`Freeze`), and seals after the activation. The recipient takes
writes once the seal is reportable. Scans never wait. Writes wait for four commits instead of two, and if the donor loses its majority in
those milliseconds the leaves stay read-only, although the recipient is healthy.

With the recipient taking writes at once, as an inserted bug, the simulator finds a wrong answer in 1 of 1,464 seeds.

Splitting in place was considered again and not built. It saves the stream through the recipient's log, whose threads took 15 us per write of a burst in a
profile. But every replica would rebuild both halves, whereas the recipient's read replicas now copy finished segments, and a new
group's first election needs all its voters.
