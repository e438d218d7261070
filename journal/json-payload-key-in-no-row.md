# For JSON, a payload option that matched nothing was ignored

**Found** by a tester (a model). `--geo-column location=lat,lon` on rows with `latitude` and `longitude` stored no location, with exit code 0. A refusal also recommended `--payload-columns meta.d`, which never stored anything.

**Cause.** A single row may lack a key, and nothing checked that some row had it.

**Fix.** Each name must occur in at least one row of the call, as it must in the header of a CSV file. The refusal recommends the top-level key.

**Cost.** A batch in which no row has an optional key needs `--store-other-columns`, or a shorter list.

**Test.** `UnchangedValuesTest`: `aPayloadKeyMustOccurInSomeFile`, `refusesWhatItWouldChange`.
