# `import` refused DuckDB's JSON times and PostgreSQL's booleans

**Found by** a tester (a model), and by importing about 80 files that PyArrow, pandas, Polars and DuckDB wrote, or that imitate PostgreSQL, Spark and Excel.

**Cause.** Only CSV converted `2026-03-01 08:30:00+00` for a `datetime` field, and it took only `true` and `false` for a `boolean` one.

**Fix.** The code that assembles the payloads of all formats converts the times, also in arrays. CSV takes `t`, `f`, `1` and `0`. Values of undeclared keys stay unchanged.

**Still refused.** Spark's default `\"` within a quoted field, because other writers can end a field with a backslash; the message names Spark's option. Lists such as `[np.float32(0.5)]`, and `.zst` files.

**Cost.** Two regular expressions per time.

**Test.** `CommonTablesTest.readsTheRow`.
