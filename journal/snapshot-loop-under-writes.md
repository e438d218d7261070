# A returning node copied a cell in an endless loop under steady writes

**Problem.** A model tester killed one of three nodes that held a cell of 100,000 x 768 under 1,500 overwrites/s. It returned over a link of 200 Mbit/s, installed one snapshot
after another, and was not promoted within 120 s. After a snapshot, a member needs the entries that were written during the copy. The leader kept at most 64 MiB of them on its heap,
and all logs of a node together an eighth of the heap. Beyond either limit, the next snapshot followed.

| Option | Assessment |
|---|---|
| A larger limit | It only moves the threshold, and the limits already exceed the heap. |
| Throttle the group's writes after a second snapshot | One slow link would slow all writers. |
| The leader reads the entries from the write-ahead log | All groups share that log. One copy would keep every group's records, and the log's length bounds the heap of the next start. It also needs an index by group. |
| Copy only the new segments the second time | A merge replaces the large ones, so that need not converge. |
| **The snapshot's source spools what it applies** | It writes the entries once more, and only during a copy. Replication is unchanged, and a change of the leader does not matter. |

The member reads the spool only if the leader lacks its next entry. It appends those entries as committed, and first takes the source's term: otherwise a deposed leader's entry
at the same index would look like a divergence, and halt the group.

A first version gave up the spool at the first empty reply. The source is usually a follower, which applies an entry later than the leader has compacted it, so that caused a needless snapshot.

A spool ends at an entry with an attachment, and a node that only relays a snapshot has none. Another snapshot then follows, as before.

## Measurements

Nine nodes with heaps of 256 MiB shared three cores, and held one cell of 300,000 x 64 and two ID shards under 5,000 writes/s. A follower of the cell was killed, and
started 5 s later behind a link of 48 Mbit/s. No request failed, and no answer was wrong.

| Build | Ready after its start, s | Copies of the cell | Other copies | Entries from spools |
|---|---|---|---|---|
| Before, one run | 75 | 2 | None | |
| After, three runs | 68; 58; 67 | 1; 1; 1 | An ID shard each | 13,919; 17,392; 6,731 |

In the run before, the node had no ID shard to copy, and its second copy of the cell was enough. So these runs show one copy instead of two, but not the endless loop.
`SnapshotCatchUpTest` had shown that, and it and `CatchUpTest` now require the member to catch up while the writes go on.
