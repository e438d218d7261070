# Python: rows of a matrix search got the profiles of other rows

**Found by** a tester (a model). Beside a lost cell, 100 queries had 78 profiles.

**Cause.** A node omits an empty profile, and the client dropped the rows without that field.

**Fix.** The request decides whether a result has profiles, as it does for payloads, and a missing one is empty. That also covers nodes of 0.7.0.

**Cost.** None.

**Test.** `test_matrix_searches.py`.
