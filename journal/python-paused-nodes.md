# Python: one paused node failed requests

- **Found by:** A model tester of 0.5.0.
- **Symptom:** With `timeout_s=10` and one of three nodes paused, the constructor failed, and so did one search every 42 s.
- **Cause:** A paused node keeps its connections open, so one attempt used the whole timeout.
- **Fix:** While a socket makes no progress, the client probes that node's `/healthz`, and ends the attempt if the probe times out and
  another node is available. Shorter attempts were rejected, because they would fail slow requests on healthy nodes. URLs that are silent in
  the constructor's vote are avoided from the start.
- **Test:** `test_request_leaves_a_paused_node_within_the_timeout`, which fails without the fix, and
  `test_slow_request_stays_on_a_node_that_answers_probes`.
- **Cost:** One `poll` per send and response, and a probe every 0.5 to 2 s of a slow request. Detection takes 1 to 4 s, so a `timeout_s` of
  about 1 s can still end on the paused node.
