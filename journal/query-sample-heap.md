# Query samples and copies of centers exhausted the heap

- **Found by:** A model tester of 0.5.0.
- **Symptom:** Searches alone ended a node with 120 cells of dimension 4,096 and a heap of 1 GiB.
- **Cause:** Each replica kept 512 query vectors, and its own copy of up to 256 centers of its ancestors.
- **Fix:** Samples are charged to a `CacheBudget` per node, which drops the oldest; a cell that gets queries refills its own. A replica
  replaces each of its divisions by the map's object if their values are equal. Scaling the 256 by the dimension was rejected, because it
  would change replicated state.
- **Test:** `CellMemoryTest.querySamplesStayWithinTheBudgetAndAnActiveCellFillsItsOwn` and `replicaSharesItsCentersWithTheMap`, which fail
  without the fixes.
- **Cost:** Above about 600 searched replicas per node at dimension 64, rarely searched cells have incomplete samples, and get no fan-out
  repair.
