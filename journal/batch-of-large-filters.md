# A batch of cheap and then expensive queries overloaded an idle cluster

Found by a tester (a model) of 0.7.0. A Java `searchBatch` of 1,000 plain queries and 260 with 100,000 keywords failed with `OVERLOADED` in two of two runs on a busy machine.
After [slow filters](slow-filter-blocks-node.md) had left the event loops, one run passed in 12 s, but the cause in the client remained.

**Cause.** The cheap queries opened the window to 256, so about 1 GiB of filters started at once. The first refusal ended the batch.

**Fix.** No search starts while 8 MiB of filters are in flight, which is the limit of a batch over HTTP. The cost of a query is not always known in advance, so a search that is refused for overload
also halves the window, and is repeated. Only the refusal of a search in a window of one ends the batch.

**Cost.** On a cluster that others overload, a batch fails later: after up to nine attempts instead of one.

**Tests.** `BatchSearchTest.boundsTheBytesOfFiltersInFlight`, `repeatsSearchesThatTheBatchItselfHasOverloaded` and `failsIfASingleSearchIsRefused`.
