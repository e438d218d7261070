# A restore right after `recover` failed

**Found** by a model tester of 0.5.0, once.

**Cause.** An import retried a batch for 64 s, but a rebuilt ID shard refuses writes for 120 s.

**Fix.** It retries for 160 s.

**Test.** `UploadWindowTest.failsAfterOutlastingTheWriteRefusalOfARebuiltShard`.

**Cost.** In a lasting outage, an import fails about 100 s later.
