# A failed pass left unconfirmed neighbors in the result

Found by two testers (models) of 0.7.0. A search returned a deleted point from a lagging follower, when another search of the same pass read a damaged row.
The first needed `profile`; the second needed only a damaged payload, which is read while the scans' neighbors are being added.

**Cause.** A scan adds its neighbors to the node's result at once, so that they narrow the scans of other cells. The later exception failed every scan of the pass. A failed cell is
forgotten, so nothing checked its confirmation, but its neighbors stayed in the reply and narrowed the retry.

| Option | Result |
|---|---|
| A scan that has finished before the exception completes, which checks its confirmation | The first fix. It missed the second case, where the exception comes between the adding and the recording of an outcome. It stays, since it saves a retry. |
| **`NodeScan.failCell` discards the result if the cell has added to it, and the other cells are scanned again** | Chosen. It holds wherever a pass fails. |

The fix costs a rescan after a corruption, and nothing otherwise.

**Test.** `FailedPassTest`.
