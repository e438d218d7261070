# `export --resume` failed right after a killed export

**Found** by a model tester, as a lead. On one node, the resume failed after 40 s with `OVERLOADED`.

**Cause.** A killed export's cursors occupy up to all 64 of a node's for 60 s, which outlasts a part's four attempts.

**Fix.** An export [retries](export-wait-uses-up-retries.md) `OVERLOADED` for 75 s, and says so.

**Test.** `AbandonedExportIT`.

**Cost.** A directory export from an overloaded node fails later.

**Refuted.** `purge` ends by itself once a paused export's cursors expire (61 s), and prints what it waits for. An import that was killed
at row 44,032 of 70,000 resumed there, and its export equaled the input.
