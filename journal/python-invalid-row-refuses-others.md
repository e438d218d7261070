# Python: one oversized payload update refused 40,000 valid ones

**Found by** a tester (a model). The error listed the ids correctly.

**Cause.** Only a transient failure let the later batches go on.

**Fix.** A 400 that lists ids concerns only those, so the other batches are sent.

**Cost.** None.

**Test.** `test_write_outcomes.py`.
