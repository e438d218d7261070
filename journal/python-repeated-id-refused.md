# Python: a refused id had been overwritten by the same call

- **Found by:** A model tester of 0.5.0.
- **Symptom:** An upsert had id 7 in its first and last rows, and failed in between. The id was listed as refused, but held the first row.
- **Cause:** Both rows were sent, in different batches, and unsent rows count as refused.
- **Fix:** Upserts and deletes keep only the last row of each id, as the Java client's `DividedWrite` does.
- **Test:** `test_repeated_id_has_one_outcome`, which fails without the fix.
- **Cost:** One sort of a call's ids.
