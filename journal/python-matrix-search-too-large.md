# Python: a matrix search with payloads was too large for any heap

**Found by** a tester (a model). 100 queries with 2 MB of payloads each failed with `TOO_LARGE`.

**Cause.** The client sized a batch by its neighbors alone, and took the error as final.

**Fix.** It halves the batch after `TOO_LARGE`, and raises the error only for a single query.

**Cost.** The node's work for the refused request is lost.

**Test.** `test_matrix_searches.py`.
