# A request with one wrong type got 400, and stored the other rows

**Found by** a tester (a model). Within seconds of a declaration through another node, 34 of 40 rows were stored, in 15 of 15 requests.

**Cause.** The gateway and the Java client checked the types against a cached record, and each ID shard only its own rows.

**Fix.** A write with payloads carries the version of that record. A shard with later fields refuses it as it does at a fence, and the client checks all rows again. Moving the fence itself would not cover `default`, whose requests have no route version.
A request that overlaps the declaration can still be stored in part, and then lists its ids.

**Cost.** 12 bytes per request, and one more round trip per client and declaration. A leader of 0.7.0 ignores the version.

**Test.** `WholeCallTest.wrongTypeOfAFieldThatTheClientDoesNotKnowRefusesEveryRow`.
