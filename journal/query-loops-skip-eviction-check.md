# Query loops answered before the eviction check

Found by a tester (a model) of 0.7.0. Two multi-core voters were paused, evicted by `recover`, and resumed. In 4 of 45 resumes they returned a point that had
been deleted meanwhile.

**Cause.** The owner thread holds requests after a pause of 4 s until it has asked other nodes for their maps. The query loops knew nothing of that. They
stopped scanning only when the owner's next sweep withdrew the cells, and never stopped answering probes.

| Option | Result |
|---|---|
| Withdraw the cells and probe states when the check starts | The owner thread may be the last to resume |
| **The owner publishes until when its check is valid; each request on a loop reads that** | Chosen. The time runs out by itself in a pause. |

**Fix.** `EvictionService.admitsReads` is false after a pause, during the check, after an eviction, and while a repair withholds cells. A loop then passes the
request to the owner. `CellPublisher` has lost its own copies of those conditions.

**Cost.** Two volatile reads and a clock read per request; not measured. If the owner thread alone stalls for 4 s, the loops now stop too.

**Test.** `ResumedQueryLoopTest`.
