# Python: paging a matrix search restarted the rows that had ended

**Found by** a tester (a model). With rows of 3 and 5 matches and `k=2`, passing `next_cursor` back took six pages instead of three, and repeated the points.

**Cause.** `None` meant the end in a result, and the first page in a request.

**Fix.** While another row has a next page, an ended row has the cursor `""`, for which the client sends nothing. A partial row has `"partial"`, which is refused, since it has no next page.
The last page still has only `None`, so loops that test for that still end. Refusing every list that mixes `None` with cursors would have made paging impossible, and a list subclass would not survive a copy.

**Cost.** A program that tests a single entry for `None` sees `""` until the last page.

**Test.** `test_matrix_searches.py`.
