# A split wrote a purged vector to the log again

- **Found by:** A model tester of 0.5.0.
- **Symptom:** A cell that split within 5 s of an overwrite wrote the old vector to the WAL, after `purge` had erased it.
- **Cause:** `Activate` carries the donor's departure records, which a purge did not drop.
- **Fix:** A replica's purge drops its departures once its handoffs have ended. That advances the horizon, so queries under way restart.
- **Test:** `CellTest.handoffCarriesNoVectorThatAPurgeHasDropped`, which fails without the fix.
- **Cost:** A purge can restart queries of several cells that are under way.
