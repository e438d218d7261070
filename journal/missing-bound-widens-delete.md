# A missing value as a bound widened a delete

**Found** by a tester (a model). With `{"lt": pd.NaT}` in a dictionary filter, a delete removed every point that met the other conditions.

**Cause.** Filters shared the payloads' encoder, which turns missing values into null, and a null bound means no bound. JavaScript writes null for NaN and for an invalid date too.

**Fix.** Python refuses a missing value in any filter. Every interface refuses a null bound in the filter of a delete (`Limits.checkDeleteFilter`). Reads still take null for no bound, which the OpenAPI document allows, and generated clients send.

**Cost.** A delete must omit the bounds that it does not use.

**Test.** `test_a_missing_bound_deletes_nothing`.
