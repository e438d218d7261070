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

What remains is the pause between `Seal` and `Activate`, 0.3 to 0.9 s with two dozen lease holders, and the copies.
