# A partial result in Python waited twice for a lost cell

**Found by** a tester (a model). A search with `allow_partial` took twice the 3 s that a node waits for a cell.

**Cause.** The client repeats a partial result on a second node, because the first may be the one that is cut off. For a lost cell, the second waited just as long.

**Options.** Asking the second node while the first still works would keep the 3 s, but would double every slow batch during an overload. Trusting a node that issues write tokens would miss one in a minority that has a majority of some group.

**Fix.** The second node gets 1 s. Only if it has read further than the first, the searches that are still partial are repeated there with the remaining time.

**Cost.** The result can still take 1 s more than a node's. A search that the second node does not improve within 1 s stays partial.

**Test.** `test_partial_result_waits_only_once_for_a_lost_cell`, against scripted nodes: 4 s instead of 6 s. `test_partial_result_keeps_the_wait_of_one_node` is expected to fail for the remaining second.
