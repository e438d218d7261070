# A search by id ignored its timeout

- **Found by:** A model tester of 0.5.0.
- **Symptom:** With two of three nodes paused, a search by id with `timeout_ms=200` failed after 3.5 s.
- **Cause:** Fetching the vector had the client's default timeout, and the query's started afterwards.
- **Fix:** Both deadlines start with the call, and the HTTP API passes `timeout_ms` to both steps.
- **Test:** `SearchByIdTest`, which fails without the fix.
- **Cost:** None.
