# A large write stopped at its first failed batch

**Found by** a model tester of 0.5.0, in the Python client; the Java client's divided writes did the same. One row in a lost cell left all
later rows unsent, also those of healthy cells.

**Cause.** Any failure was taken for one of the whole cluster.

**Fix.** The Java client goes on if any ID shard has answered the failed request. Python goes on if the reply lists ids, and either
acknowledges some or comes well before the node's timeout. Only its first failed batch is retried for `timeout_s`; later ones ask two nodes.

**Tests.** `test_rows_after_a_lost_cell_are_sent`, `test_only_the_first_batch_waits_for_a_lost_cell` and
`DividedWriteTest.sendsTheRowsAfterALostCell`.

**Cost.** Such a call takes longer to fail. With a lost ID shard, each batch waits for one timeout in Java, and for two of 10 s in Python.
