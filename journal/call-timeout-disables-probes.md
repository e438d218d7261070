# A Python call with a short timeout never left a paused node

Found by a tester (a model) of 0.7.0. With one of three nodes paused, every kind of call with `timeout_s=3.5` failed when it reached that node, again every 30 s.

**Cause.** The interval of the probes came from the client's timeout, and was 2 s. A probe is sent only while two intervals remain, so a call of up to 4 s sent none.

**Fix.** The interval and the limit of the backoff come from the timeout in effect.

**Cost.** A call with a short timeout probes a slow node sooner, after 0.5 s at the earliest.

**Test.** `test_call_leaves_a_paused_node_within_its_own_timeout`.
