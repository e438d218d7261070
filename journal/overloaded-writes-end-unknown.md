# Writes above a cell's capacity ended with an unknown outcome (partly fixed)

**Found by** a model, in the [hotspot runs](hotspot-fails-requests.md). No majority was lost, yet nearly every failed write was unknown.

**Cause.** Only the node's queue had the limit of 2 s, and its windows of 4 and 32 MiB let the writes pass. They then waited without a bound:

- At the ID shard's leader, behind earlier writes of their ids or a full round. After 4 s the client repeated the attempt, and could no longer report a refusal.
  In order of arrival, a row was admitted just before its deadline.
- As intents, which cannot be aborted. A shard admitted them while the cell answered probes, so the backlog also outlasted the load.

**Fix.**

- The limit of 2 s, or half of the timeout, includes the wait at the leader. A write without an admitted row gets `OVERLOADED`. Any other is deferred while a
  quarter of its timeout is left, and then its remaining ids are refused as `UNAVAILABLE`, with the overload as the reason.
- A node admits a row only while the cell's unanswered steps fit into what it answered in about a second (`CellWindows`), and the oldest is younger than a
  quarter of the row's remaining time.
- The deferral after 3.3 s covers every write with rows that can still be refused. It may list admitted ids as unknown, which only an acknowledgement resolves.
- The Java client measures the last quarter from the write's start. Each new token had restarted it, so attempts ran into the deadline.

**Tests.** `WriteOverloadTest` offers more than the capacity of an id, a cell and a shard. Without the fix all 440, 742 and 166 failures were unknown, and the
cell's intents took up to 18 s. With it none is, they take 1.2 s, and exactly the rows that were not refused are applied. Its two bursts pass both ways.
`WriteSenderTest` covers the deferral. In `HotspotContainment 64 100 16 10 30 8 SEED`, unknown outcomes fell from 1,734, 1,722 and 1,763 to 190, 83 and 339.

**Cost.** A burst that needs more than three quarters of the timeout may now be refused in part. A write that waits for over 2 s is sent again. In those three
runs, about 200 of the contended requests of 10 ids succeeded as a whole, instead of 300. A cell's window starts at one round, about 900 rows at dimension 64,
and doubles with each round trip.

## Still open

**The fix did not help real nodes whose CPU was saturated.** Five nodes shared two busy cores, and took about 4,000 of 10,580 single writes/s for 30 s. One run each:

| | Acknowledged | Refused | Unknown |
|---|---|---|---|
| Without the fix | 237,000 | 45,000 | 72,000 |
| With it | 216,000 | 44,000 | 94,000 |

In a third run, 84% of the calls that lost an attempt did so because the node was silent for 400 ms, and 13% after 4 s. The client then ignores the late reply, so no
later refusal is certain. It [now accepts that reply](late-replies-were-ignored.md); these runs were not repeated.

Each shard may exceed a window by one round, so hundreds of
shards that all start a bulk write to one cell can still admit more than it applies within the timeout.
