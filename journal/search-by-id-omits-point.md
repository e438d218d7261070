# A search by id omitted its own point

- **Found by:** A model tester of 0.5.0.
- **Symptom:** With `k` identical vectors of lower ids, the result lacked the point that the documents promise.
- **Cause:** It was a plain search, which breaks ties by id.
- **Fix:** In that case the point replaces the last neighbor. The result is still a sorted set of `k` nearest points. HTTP, Python and the
  command line all use this code of the Java client.
- **Test:** `test_search_by_id_includes_its_point_among_identical_vectors`, which fails without the fix.
- **Cost:** None.
