# A rejoining node answered with status 500

**Found** by a model tester: requests that were in flight while an evicted node rejoined, in 3 of 5 runs.

**Cause.** The gateway [closes its client](rejoined-gateway-uses-old-cluster.md) at a rejoin, and a call on a closed client counted as an internal error.

**Fix.** That call throws `ClientClosedException`, which the gateway reports as 503.

**Test.** `ApiErrorTest`.

**Cost.** None.
