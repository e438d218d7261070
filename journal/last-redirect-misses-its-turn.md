# The last redirect of a contended write could miss its turn

- **Found by:** CI, on a machine that lacked CPU time. In `test_concurrent_writes_of_one_id_succeed`, one of 200 writes got 409.
- **Cause:** Inferred from the code, since the failure left no trace. A turn lasts 300 ms unless the caller's previous retry was slow. One stall before the third attempt then let a later write go first, and there is no fourth.
- **Fix:** The turn of that last attempt lasts 3 s, the limit that slow callers already had.
- **Cost:** A caller that stops between its second and third attempt delays the writes of that id by 3 s instead of 0.3.
- **Test:** `IdReservationsTest`, which fails without the fix.
