# A large Java upsert threw a plain error after it had stored rows

**Found by** a tester (a model). A zero vector in the last of 40,000 rows for a cosine collection gave `INVALID_ARGUMENT` without ids, with 32,768 rows stored.

**Cause.** Each part was routed and checked alone, and any failure but a `WriteException` dropped the outcomes of the earlier parts.

**Fix.** The call is routed once, and all its rows are checked against that collection before the first request. Any later failure lists the ids.

**Cost.** One pass over the rows, which stops at each first nonzero component.

**Test.** `WholeCallTest.zeroVectorInTheLastRequestRefusesTheWholeCall`.
