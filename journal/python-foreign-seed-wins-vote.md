# Python: one URL of another cluster won the vote

- **Found by:** A model tester of 0.5.0.
- **Symptom:** With two of three URLs paused, or four of eight retired, an upsert overwrote the points of the cluster behind one foreign
  URL.
- **Cause:** The vote asked five URLs, and counted only answers within 2 s. If none answered, the first node to answer later decided.
- **Fix:** `find_cluster_id` asks every URL, and raises if any two answers differ. Unless most have answered, it waits half of `timeout_s`
  for URLs that time out. A foreign node that is the only one to answer for that long is indistinguishable from the one reachable node that
  must suffice; `cluster_id` excludes it.
- **Test:** `test_client_asks_every_url_for_its_cluster`, `test_client_waits_for_the_cluster_of_paused_urls` and
  `test_client_does_not_choose_among_clusters` fail without the fix. The last replaces a test that expected the majority to win.
- **Cost:** With a silent URL the constructor takes 2 s, and half of `timeout_s` if at least half are silent. A list with a foreign node now
  needs `cluster_id`.
