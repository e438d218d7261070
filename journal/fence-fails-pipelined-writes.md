# An alias switch failed pipelined writes that share ids

Found by two testers (models) of 0.7.0. In 60 switches, 46 of 3,575 asynchronous upserts failed with "an alias has left collection", also through the collection's own name.

**Cause.** A row that yields to a later write of the same client is acknowledged without having been stored. The write's other parts ended at the fence. The acknowledged row counted as an effect, so the write was not routed again.
The fence of a declared field had the same result.

**Options.** Finishing the write in the old collection is wrong if the later write went there by the collection's own name, after the switch.

**Fix.** A write is routed again if each of its parts has ended at a fence, or has succeeded although no attempt can have stored a row. Each part now reports that once, when it closes.

After that, one of five runs on a busy machine still had 13 stale writes among 1,538. The simulator showed a wait that explains them: one part of a write was held at the fence, while its other, stale part waited for the caller,
who was blocked on an earlier write of the held ids. That ended only 1 s before the timeout. A stale part that has stored nothing is now held at the fence too, within 1 s.

**Cost.** None. A part that yields after an unanswered attempt still counts as an effect, since a reader may have seen its row.

**Tests.** `WholeCallTest.fenceDoesNotFailAWriteWithARowThatALaterWriteHasReplaced` and `fencedWriteWhoseCallerDoesNotWaitYetBlocksNoEarlierOne`.
