# A returning node ran out of heap while it copied its replicas

Found twice by model testers of 0.5.0 (also as `catch_up_oom`). A node with a heap of 512 MiB that had missed writes exited with
`OutOfMemoryError` at each start.

**Cause.** Every lagging replica downloaded at once, and each download kept all its chunks, up to 96 MiB, in case another replica copied from it.

**Fix.** `SnapshotBudget` bounds all fetches of a node. *M* is `writeMemoryBytes`: an eighth of the heap, at most 256 MiB.

| What | Bound | At the bound |
|---|---|---|
| Running fetches, each with an offer, a 2 MiB write buffer and two chunks | *M* / 8 MiB, from 2 to 32 | A fetch waits; the directory's goes first |
| Further chunks, requested or not yet written | *M* / 2 | A download requests one chunk at a time |
| Relayed snapshots | *M* | The snapshot is not relayed, and its children copy from a member |

A fetch joins the leader's tree only once it has a slot, and may always request one chunk, so relays cannot deadlock. A relay without children
frees its chunks after 8 s. With G1 regions of 1 MiB a chunk takes twice its size; the chunk size stays, because 0.5.0 checks it.

**Tests.** `CatchUpTest.downloadsOfOneNodeAreLimited`, `SnapshotRelayTest`.

**Cost.** A new read replica can wait behind the node's other copies. A heap under about 400 MiB cannot relay a cell of the default size.
