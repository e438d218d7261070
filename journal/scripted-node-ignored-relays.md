# A scripted node ignored relayed writes

`CoppiceClientTest.firstAsynchronousWriteHasATokenWithoutAWaitingThread` failed in CI: the write arrived with an empty token. With six JVMs on two cores, it failed in 4 of 18 runs.

**Cause.** The test, not the client. It is the first of its class, so the JVM is cold, and the token request can take more than 400 ms. The client then counts the node as unresponsive, and sends its
retry as a `RelayedWrite`. A real node answers that. The scripted node did not, so the fetch ended at its timeout of 2 s. The fetch took either under 0.6 s or the full 2 s.

**Fix.** The scripted node unwraps a relayed write. No assertion or timeout has changed.

**Check.** With a pause of 700 ms before the node's first reply, the test failed in 3 of 3 runs before the fix, and passed in 3 of 3 after it.

**A second cause** remained under a much higher load, in 1 of 6 runs: loading the classes of the first fetch took the whole 2 s. Another client now makes one fetch before the test's first write.
