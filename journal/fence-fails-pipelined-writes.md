# An alias switch failed pipelined writes that share ids

Found by two testers (models) of 0.7.0. In 60 switches, 46 of 3,575 asynchronous upserts failed with "an alias has left collection", also through the collection's own name.

**Cause.** A row that yields to a later write of the same client is acknowledged without having been stored. The write's other parts ended at the fence. The acknowledged row counted as an effect, so the write was not routed again.
The fence of a declared field had the same result.

**Options.** Finishing the write in the old collection is wrong if the later write went there by the collection's own name, after the switch.

**Fix.** A write is routed again if each of its parts has ended at a fence, or has succeeded although no attempt can have stored a row. Each part now reports that once, when it closes.

**Cost.** None. A part that yields after an unanswered attempt still counts as an effect, since a reader may have seen its row.

**Test.** `WholeCallTest.fenceDoesNotFailAWriteWithARowThatALaterWriteHasReplaced`.
