# `BulkImporter` reported applied ids as refused

**Found** by a model tester of 0.5.0: two of three nodes stopped while a batch was in flight. All 20 ids were reported as refused, and
all were stored after the restart.

**Cause.** The importer threw the exception of a batch's last attempt. The first attempt had an unknown outcome.

**Fix.** Ids count as refused only if every attempt of every batch was refused for all its ids; otherwise they are unknown. Combining
the attempts of one batch would not suffice: an id may repeat, and an earlier batch may have applied one of its rows.

**Test.** `BulkImporterIT.refusedRetryDoesNotHideAnUnknownOutcome` and `idsAreRefusedIfEveryAttemptWasRefused`.

**Cost.** After one applied row, ids that were never sent are reported as unknown. Telling them apart would take memory for every id.
