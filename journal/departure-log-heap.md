# Departure records exhausted the heap

- **Found by:** Two model testers of 0.5.0.
- **Symptom:** Overwriting each point once with a vector in another leaf ended nodes with `OutOfMemoryError`, after 53,000 to 153,000
  writes.
- **Cause:** Each replica kept its last 20,000 records, of two vectors each, until its next departure. Nothing bounded their sum.
- **Fix:** All logs of a node charge their records to one `CacheBudget`, half of `writeMemoryBytes`. Beyond it the node's oldest records are
  dropped, which advances their horizons, so a query restarts instead of missing a point. Expiry on a timer was rejected: it does not bound
  a burst, and it would restart slow queries for no gain.
- **Test:** `CellMemoryTest.departuresStayWithinTheBudgetAndEvictionAdvancesTheHorizon`, which fails without the budget.
- **Cost:** A node keeps 128 MiB of records at most, or a sixteenth of a smaller heap: 200,000 at dimension 64, and 4,000 at 4,096. Above
  that many moves in 5 s, a slow query restarts sooner.
