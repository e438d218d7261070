# One search froze nodes while points moved

- **Found by:** A model tester of 0.5.0.
- **Symptom:** Under 20,000 moves/s, one search with `k=10000`, or with all distances tied, blocked the event loop for 5 to 10 s.
- **Cause:** `LeafCoverage` compared each departure with all earlier ones, with all neighbors and with all candidates. A reply's departures
  had no bound in bytes.
- **Fix:** All three are hash lookups, and `ReplyDepartures` keeps the newest 16 MiB and reports the time since which they are complete.
  That ended the stall, but the tied search itself still timed out: it followed every moved point, because each lay on its ball. It now
  follows a point only if its id would win the tie.
- **Test:** `LeafCoverageTest` (52 s before the fix) and `ReplyDeparturesTest`, which fail without the fixes.
- **Cost:** A query that is older than the records of a full reply restarts.
