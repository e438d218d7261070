# Removed vectors could outlive a purge

**Found** by a model tester, as four leads from the code.

**Causes.** Each has its own fix.

| Cause | Fix | Test |
|---|---|---|
| Each start reset the timer to the node's fixed delay of 1 to 24 hours | A purge every 23 hours by the wall clock, after an hour of uptime | `PurgerTest` |
| A handoff wrote overwritten vectors to the log of an existing cell that was already purged | A cell that applies a transfer is purged again | `HandoffPurgeTest` |
| Only `purge` deleted an evicted node's `store.quarantined` | The next periodic purge does; damaged and diverged stores stay | `DivergedStoresTest` |
| A cutting ball was centered on a sampled vector | The mean of eight adjacent ones | `TreeCenterTest` |

**Cost.** 4% more periodic purges. Handoffs prolong `purge`. An evicted store may be deleted an hour after the rejoin.

**Open.** These have expected failures in the same test classes. The first two need a new marker in the data directory.

- A node whose runs last under an hour never purges by itself. One that is down when its purge is due may skip it.
- After a restart, an evicted store cannot be told from a damaged one, which may be the only copy, so it stays.
- A k-means center with a single member equals that vector.
