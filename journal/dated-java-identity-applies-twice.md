# A Java `WriteIdentity` with `dated-` applied twice

**Found by** a tester (a model). A Java caller repeated such an identity after an alias switch. Its rows entered both collections in 30 of 30 rounds. Error messages recommended the prefix to these callers.

**Cause.** The prefix promises that each retry has the date of its first attempt. A repeated Java call has its own date.

**Fix.** The client refuses the prefix unless the `WriteCaller` supplies that date, as the gateway's does. The messages recommend it only for HTTP. Ignoring the prefix in the client would not do, because the ID shard trusts it too.

The first version also refused `BulkImporter`, which uses the prefix, and so broke `coppice import`. It is exempt now. By the code, its repeated batches have no date either, and can apply again after a repair.

**Cost.** A Java program whose ids start with `dated-` must choose others.

**Test.** `WholeCallTest.datedIdentityIsRefusedWithoutTheDateOfItsFirstAttempt`.
