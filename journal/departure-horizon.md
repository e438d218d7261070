# Departure horizon

Keeping the records out of the replicated state was decided by reasoning; that alternative was not built.

**Problem.** While a point moves between cells, a query can scan the new cell before the insertion and the old cell after
the removal, and miss the point.

The initial design stored departure records in the replicated state, kept them for longer than the maximum query deadline
and moved them with their leaves. That deadline is 60 s, so 5,000 moving writes/s retain 300,000 records of two vectors
each. By estimate, checking them all would cost as much as a cell scan. Snapshots and handoffs would also carry them.

**Choice, a deviation from that design.** Only a removal after the query's start matters. Each replica keeps records in
memory, stamped with its own clock, and searches back only as far as the query's age plus an allowance for transit. It
keeps 5 s or 20,000 records. The *horizon* is the time since which the records are complete; eviction, a restart or a snapshot
advances it. A query with several scans that is older than a horizon restarts, with a larger
allowance. A move within one leaf needs no record, because a scan reads a leaf atomically.

**What failed.** At first a change of ownership also advanced the horizon. A query over all cells then never finished
during a series of handoffs: 4 of 12 `SPLIT_BURST` [simulation](simulation.md) seeds failed a query at its deadline, and 28%
of the queries restarted. The donor's leader now sends its records, as ages, with `Activate`. None of 24 seeds
failed, and 0.6% of the queries restarted.

A cell then recorded moves between its own leaves only after it had acquired a leaf, on the reasoning that a query that had
read the whole cell had seen the point. That is wrong if the point arrives after that read: the query follows it to a leaf
that has been handed on, and the point has moved to a leaf that stayed. One of about 30,000 seeds returned a wrong answer.
Such moves are now always recorded, and `MOVING_POINTS` aims at this race.

**Costs.** `Activate` carries up to 256 KiB of vectors. A query that always outlasts the horizon fails at its deadline.
Comparing durations across nodes assumes clock rates within 5%.
[Cursors](departure-cursors.md) have since replaced the durations.
