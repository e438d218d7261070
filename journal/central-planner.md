# One planner, and a map of facts

This was decided by reasoning. The alternatives were not built or measured.

**Problem.** Splits, merges, moves, repairs and read replicas compete for the same spare nodes and copy bandwidth.

The initial design had cell leaders react to load themselves, with a planner for the rest. That responds sooner and works
without the directory, but leaders with separate views can all choose the same idle node, and budgets would need a protocol.
Instead, one planner on the directory's leader decides everything from node reports, every 100 ms, and group leaders
execute. Its rules are in one place and can be tested without a cluster; see [balancer.md](balancer.md).

**Costs.** A reaction waits for a report and a planning round, and there is none while the directory lacks a majority.

**The map.** Routing changes ordered by the directory's log would make a handoff depend on the directory. The map is instead
a set of last-writer-wins facts. Each key has one writer at a time, a Raft log, which assigns its versions, so copies merge
in any order and any node can update any other. A copy can be stale or incomplete, which is safe because cells check
ownership themselves.
