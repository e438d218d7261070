# Python: one long call learned of no new nodes

- **Found by:** A model tester.
- **Symptom:** A search of 3 million rows failed with `UNAVAILABLE` while the nodes were restarted one at a time on new ports.
- **Cause:** The client checked whether a refresh of the node list was due only at the start of a call.
- **Fix:** The transport triggers that check before each attempt for which it selects a node. The Java client refreshes its map on a timer.
- **Test:** `test_long_call_discovers_added_node`.
- **Cost:** None beyond that of [a client with many short calls](python-misses-added-nodes.md).
