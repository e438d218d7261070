# A failed pass left unconfirmed neighbors in the result

Found by a tester (a model) of 0.7.0. A profiled search returned a deleted point from a lagging follower, when another search of the same pass read a
damaged row.

**Cause.** A profiled scan runs alone within its pass, and adds its neighbors at once. The later exception failed *every* scan of the pass. A failed cell is
forgotten, so nothing checked its confirmation, but its neighbors stayed in the reply and narrowed the retry.

| Option | Result |
|---|---|
| `failCell` discards the merged result, and scans the other cells again | Needs a record of which cells have contributed, and repeats work in every failure |
| **A scan that has added neighbors always completes** | Chosen. Completion is the one path that checks the confirmation, and rescans if the replica was dropped. The scan has verified each row that it read. |

The other callers of `failCell` end a cell before its scan. The fix has no cost.

**Test.** `FailedPassTest`.
