# A search by id returned its point for another vector

**Found** by a model tester of the fix for [the omitted point](search-by-id-omits-point.md). With a `createQuery` that moved the vector onto
another point, the Java client returned the id itself at distance 0.

**Cause.** The fix assumed that the query's vector is the point's.

**Fix.** The point is added only if they are equal. HTTP and Python cannot change the vector.

**Test.** `SearchByIdTest.queryWithAnotherVectorDoesNotIncludeThePoint`.

**Cost.** None.
