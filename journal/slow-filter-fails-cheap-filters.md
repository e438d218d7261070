# A slow filter made cheap filtered searches time out

Found by a tester (a model), after [the first fix for slow filters](slow-filter-blocks-node.md). Searches with one condition took 12 ms. Beside two callers of a filter with 4,000 conditions on the same cell, some got 504 after 9 s.
With eight such callers, unfiltered searches with k=5,000 waited up to 8.8 s.

**Cause.** One `WorkMeter` covers a pass, and an interrupted pass marked all its filters as expensive. Those then shared one queue, and its passes, with scans that ran until their deadline.
Scans with a large `k` used that queue too. Expensive counts and scrolls had one such queue of their own.

**Options.** Growing limits on one thread would still make a scan of 20 ms wait for a run of seconds. Interrupting a slow scan whenever a cheaper one arrives would starve it, because a scan cannot be suspended.
Neither was built. The operating system can suspend a scan, if it has its own thread.

**Fix.** A filter counts as expensive only if it exceeds a work limit alone. If several exceed it together, each runs again in its own pass.
Expensive filters run one per task, in tiers of up to 60 ms, up to 600 ms, and more. Each tier has its own threads, as do scans with a large `k`. Counts and scrolls use the same limits.

**Result.** In one run of 25 s beside two slow callers, all 8,722 cheap filtered searches succeeded, the slowest in 0.35 s. The slowest search with k=5,000 took 0.40 s.

**Cost.** A filter repeats up to 60 ms of work if it needs more than that, and up to 660 ms if it needs over 600 ms. A search pays that on each node, a count or scroll in each ID shard.
Up to four threads of low priority per core run long scans, instead of one, so slow filters of several tiers take more of a busy core.

**Tests.** `ExpensiveReadTest.cheapFilterThatSharesAPassWithASlowOneStaysOnTheShortLane`, `ShardScanQueueTest.scanDoesNotWaitForAFarSlowerOne`.
