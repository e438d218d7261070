# Searches of a lost cell kept the rest of an HTTP batch from starting

**Found by** a model tester of 0.5.0, from reading; reproduced with a scripted cluster.

**Cause.** A search that waited 3 s for a lost cell counted as expensive, and shrank the batch's window to 4. About 80 of them used up the
batch's 60 s, and the later entries failed unstarted.

**Fix.** An unavailable or partial outcome leaves the window alone, and allows one more search beyond it. A result that takes over 1 s halves
that allowance.

**Test.** `HttpApiTest.startsEverySearchOfABatchDespiteALostCell`.

**Cost.** After a long run of lost entries, the next healthy ones start in a burst and wait for credits.

## On busy nodes

`LostMajorityIT` failed twice on a saturated machine: beside 53 searches of lost cells, 87 of healthy ones ended as `OVERLOADED`. A search that waits for a lost cell returned its
credit only if the node was idle. It now also does so once the replies for its cell have reported the outage,
if a healthy cell needs the credit. Without that last condition, 3 of 200 searches of one lost cell outlasted their 3 s. `QueryRoutingTest.searchesOfALostCell*` fails without that.
The first searches of an outage still hold their credits on a busy node, until one of them is answered.
