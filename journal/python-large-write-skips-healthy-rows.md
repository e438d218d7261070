# Python: a large write still skipped the rows of healthy cells

**Found by** a model tester of the fix for [large writes](write-stops-at-lost-cell.md).

**Cause.** Only a batch's last attempt decided whether the call went on, and that attempt could reach a dead node. Later batches also took
the refusals of overloaded or isolated nodes for those of a lost cell, and gave up after two.

**Fix.** Any attempt can show that a failure concerns only its ids. `OVERLOADED` does not count among the two, nor does a reply without a
write token, by which a node shows that it is cut off.

**Tests.** `test_rows_are_sent_after_a_last_attempt_without_an_answer`, `test_later_batch_outlasts_nodes_that_reach_no_shard`.

**Cost.** Such a call takes longer to fail.
