# Handoff

This was decided by reasoning. The alternatives were not built or measured.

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
