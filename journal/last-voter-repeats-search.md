# The last voter of a lost cell repeated each search until its timeout

Found by a tester (a model) of 0.7.0. Searches of a cell without a majority took their whole timeout, and `allow_partial` got 504, if the cell's confirmations had recently taken 50 ms or more.

**Cause.** A home scan whose confirmation had failed was repeated like one that a write had outdated: as another home scan, which knows only the query's deadline. The loop
normally ended because the replica counted as stalled after four hedge delays. With a long hedge delay, the confirmation failed first, and cleared that state.

**Fix.** Only a confirmed home scan is repeated as one. After a failed confirmation, the query takes the general path, which tries other replicas and has the cell's timeout.
Keeping the replica stalled after a failure was the alternative, but would have left the end of the loop to a timing. The fix has no cost.

**Test.** `LostCellSearchTest.lastVoterDoesNotRepeatASearchUntilItsTimeout`: 6.3 s and an error before, 0.46 s and a partial result now.
