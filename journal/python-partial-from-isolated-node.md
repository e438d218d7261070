# Python: an isolated node returned empty partial results

- **Found by:** A model tester of 0.5.0.
- **Symptom:** With one of three nodes cut off from the others, a third of the searches with `allow_partial` returned no neighbor.
- **Cause:** The client accepted the first partial result, and counted it as a success of the node.
- **Fix:** Searches by vector and by id send their partial rows to a second node, keep the result that is exact within the greater distance,
  and avoid a node that did worse.
- **Test:** `test_partial_result_of_an_isolated_node_is_replaced`, which fails without the fix.
- **Cost:** If a cell is really lost, a partial result takes two waits instead of one.
