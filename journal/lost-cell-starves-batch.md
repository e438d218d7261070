# Searches of a lost cell kept the rest of an HTTP batch from starting

**Found by** a model tester of 0.5.0, from reading; reproduced with a scripted cluster.

**Cause.** A search that waited 3 s for a lost cell counted as expensive, and shrank the batch's window to 4. About 80 of them used up the
batch's 60 s, and the later entries failed unstarted.

**Fix.** An unavailable or partial outcome leaves the window alone, and allows one more search beyond it. A result that takes over 1 s halves
that allowance.

**Test.** `HttpApiTest.startsEverySearchOfABatchDespiteALostCell`.

**Cost.** After a long run of lost entries, the next healthy ones start in a burst and wait for credits.
