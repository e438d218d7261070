# Pipelined writes were refused because of their own predecessors

**Found by** a model tester. Of 20 pipelined upserts of one id on a healthy node, 13 to 18 got 503. Since [a gap applies to every pipelined
write](pipelined-writes-miss-gap.md), so did a delete behind an upsert of its id. 0.5.0 accepts all.

**Cause.** A write is fenced at the time when it was read, or at a gap before that. Its predecessor reaches the ID shard later, and so counted as a later write.

**Fix.** The fence of a write without a token has a random connection id and the request's index (`PipelinePosition`). The leader remembers that
for its last admissions, with a bound on the writes that each has replaced (`PipelinedWrites`). If an id's last write is an earlier request of the
same connection, the fence is checked against that bound instead. No fence moves, so a write of any other connection counts as before.

| Rejected | Reason |
|---|---|
| Date a write by its predecessor's response | A proxy keeps a connection open after its caller has gone |
| The same rule for writes with a token | A proxy can hold one, and first send another caller's later write on the same connection |

**Tests.** `PipelineOrderTest` and `PipelinedWriteTest.onlyWritesOfOneConnectionWithoutATokenAreOrderedByPosition`.

**Cost.** 16 bytes per fence, and up to 1/32 of `writeMemoryBytes` per node.

**Limits.** The positions are not replicated, and are bounded. After a change of the shard's leader, or once a position has been dropped, a predecessor
counts as a later write again. Pipelined writes of one id with the same token get 409, as before. The tester also saw 7 of 600 pipelined deletes of
distinct ids refused, once; that was not investigated.
