# A long export to one file did not wait for cursors a second time

**Found** by a model tester, as a lead.

**Cause.** The 75 s of `OverloadRetry` ran from the first refusal, even if the export had advanced since.

**Fix.** The timeout restarts when an attempt has reached a later ID shard than any before, which bounds the restarts.

**Test.** `OverloadRetryTest`. **Cost.** An export can wait 75 s per ID shard.
