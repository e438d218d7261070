# Removed vectors could outlive a purge

**Found** by a model tester, as leads from the code.

**Causes.** Each has its own fix.

| Cause | Fix | Test |
|---|---|---|
| Each start reset the timer to the node's fixed delay of 1 to 24 hours | A purge every 23 hours by the wall clock, after an hour of uptime | `PurgerTest` |
| Runs under an hour never purged, and a downtime skipped a purge | `last-purge` shows a missed purge, which runs at a pseudorandom time in the first hour | `PurgerTest`, `HandoffPurgeTest` |
| A handoff wrote overwritten vectors to the log of an existing cell that was already purged | A cell that applies a transfer is purged again | `HandoffPurgeTest` |
| Only `purge` deleted an evicted node's `store.quarantined` | The next periodic purge does, by a marker that outlasts restarts; damaged and diverged stores stay | `DivergedStoresTest` |
| A cutting ball was centered on a sampled vector | The mean of eight adjacent ones | `TreeCenterTest` |

**Cost.** 4% more periodic purges. Handoffs prolong `purge`. An evicted store may be deleted an hour after the rejoin.
After an outage of a day, or an upgrade from 0.5.0, all nodes purge within an hour of their starts.

**Open.** A k-means center with a single member equals that vector; `TreeCenterTest` has the expected failure.
