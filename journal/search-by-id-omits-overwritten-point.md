# A search by id omitted its point during an overwrite

**Found** by a model tester. About 40 of 1,000 such searches lacked the id, or had it at a distance above 0.

**Cause.** The search is a get and then a plain search, and a write can fall between them.

**Fix.** The result always has the point as the get saw it, and the nearest `k - 1` others. A query is no snapshot across ids, so that is a
right answer. Repeating the search was rejected, because it need not end under constant overwrites.

**Test.** `QueryPointTest`.

**Cost.** None.
