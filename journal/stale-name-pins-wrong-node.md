# A name that was stale for 2 s kept the cluster unavailable

- **Found by:** A model tester of 0.5.0.
- **Symptom:** Nodes restarted with each other's IP addresses, and their names followed 2 s later. A minute after that, every request still
  failed.
- **Cause:** A name was resolved once per session. A session that had reached another node of the cluster never ended, because retries kept
  it from being idle.
- **Fix:** A session to a name resolves it again every 5 s, and ends if the peer's IP address is no longer listed. A failed lookup keeps the
  session. This covers Java clients too, and needs no change of the handshake. The Python client is not affected: any node of its cluster
  can answer its requests.
- **Test:** `test_connection_follows_a_name_that_led_to_another_node`, which fails without the fix.
- **Cost:** One lookup per connected name every 5 s, off the event loop. With a timer per session, that took [a tenth of the CPU time of 1,008 nodes](where-the-time-goes.md). One pass now serves a whole process.
