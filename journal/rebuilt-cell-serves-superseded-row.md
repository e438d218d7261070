# A rebuilt cell served a point that had moved away

**Found by** a model that reviewed the checks: the simulator omitted all searches during `recover --accept-data-loss`. A search
returned a point's old vector although an available cell had the newer one. After an interrupted run that lasted until the next.

**Cause.** A new cell answered as soon as it had the rows of stale survivors. Only the later rebuild of the ID shards compares an id's
versions in all cells.

**Fix.** The `Recovery` fact lists such cells as `unreconciledLabels` before they exist, and until no shard remains to be rebuilt. A repeated
run keeps the list. They refuse scans as unavailable. The simulator now checks every search during a recovery.

**Rejected.** Looking each merged row up in all cells: that takes one call per page and cell.

**Test.** `RepairSearchTest`.

**Cost.** These cells serve later, by the time of the shards' rebuild. The fact has an added component.
